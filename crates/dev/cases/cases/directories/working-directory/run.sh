#!/bin/bash
# dmtcp/dmtcp#209: the program changes its working directory.
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in during-initialization during-step; do compare_runs $variant --separate-output --timeout 30 --command "$model" $variant; done
exit $((failure_count > 0))
