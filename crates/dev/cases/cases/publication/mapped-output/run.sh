#!/bin/bash
# Stores through a restored shared mapping of an output file, followed by pwrite and munmap before the next cut.
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs mapped-output --separate-output --timeout 30 --ranks 1 --kill-steps 1 --command "$model"
exit $((failure_count > 0))
