#!/bin/bash
# After a restore the mktemp directory of the wrapper is a symbolic link, which the program archives in place of its files. CONTROL=1 uses a constant name.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified
create_directory='$(mktemp -d -p $SCRATCH_DIRECTORY)'
if is_control; then create_directory='$(mkdir -p $SCRATCH_DIRECTORY/$RANK; echo $SCRATCH_DIRECTORY/$RANK)'; fi
compare_wrapper copy "set -e; run_directory=$create_directory"'; $MODEL $run_directory; rm -rf $run_directory' --kill-steps 60
exit $((failure_count > 0))
