#!/bin/bash
# A wrapper script uses $$ or mktemp in a staged directory. CONTROL=1 uses the rank number instead.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/compare_in_place.sh"
compile_unmodified "$common_directory/result_writer.c"
suffix='$$' create_directory='$(mktemp -d -p .)'
if is_control; then suffix='$RANK' create_directory='$(mkdir run.$RANK; echo run.$RANK)'; fi
compare_wrapper process_id 'set -e; $MODEL > partial.'$suffix'; mv partial.'$suffix' log.$RANK' --kill-steps 60
compare_wrapper mktemp "run_directory=$create_directory"'; cd $run_directory; $MODEL; cd ..
    cp $run_directory/result.$RANK .; rm -rf $run_directory' --kill-steps 60
exit $((failure_count > 0))
