#!/bin/bash
# A thread has a stack of PTHREAD_STACK_MIN bytes. CONTROL=1 gives it 64 KiB.
. "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
stack_kibibytes=16
if [ -n "${CONTROL:-}" ]; then stack_kibibytes=64; fi
compare_runs stack --separate-output --timeout 30 --command "$model" "$stack_kibibytes"
crash_count=$(grep -c 'terminated by signal 11' "$work_directory/stack/protected.stderr" || true)
echo "crash_count=$crash_count, expected 0"
exit $((failure_count > 0 || crash_count > 0))
