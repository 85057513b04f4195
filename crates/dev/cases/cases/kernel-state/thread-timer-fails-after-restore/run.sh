#!/bin/bash
# After a restore, timer_create with SIGEV_THREAD_ID must accept the result of gettid. CONTROL=1 omits the kills.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
compare_runs libc --separate-output --timeout 30 --control-without-kills --command "$model" libc
compare_runs syscall --separate-output --timeout 30 --control-without-kills --command "$model" syscall
exit "$((failure_count > 0))"
