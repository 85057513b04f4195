#!/bin/bash
# A thread with a stack of PTHREAD_STACK_MIN bytes calls open, write and close. CONTROL=1 gives it 64 KiB.
source "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
stack_kibibytes=16
[ -z "${CONTROL:-}" ] || stack_kibibytes=64
compare_runs stack --ranks 1 --kill-steps "" --command "$model" $stack_kibibytes
exit $((failure_count > 0))
