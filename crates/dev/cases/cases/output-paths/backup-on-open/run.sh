#!/bin/bash
# Colvars/colvars#857: an existing output file is renamed to a backup whenever the process first opens it.
. "$(dirname "$0")/../../common/common.sh"
compile_c
for variant in during-initialization first-use; do compare_runs $variant --separate-output --timeout 30 --command "$model" $variant; done
exit $((failure_count > 0))
