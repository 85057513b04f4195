#!/bin/bash
# No call on a staged file may use more than 3 KiB of its caller's stack, which can be that of a signal handler.
source "$(dirname "$0")/../../common/common.sh"
compile_c -pthread
# The loader's lookup at a first call would use more.
LD_BIND_NOW=1 compare_runs stack --ranks 1 --kill-steps "" --command "$model"
exit $((failure_count > 0))
