#!/bin/bash
# A step renames an AppendFile, keeps it, and opens its first name again. CONTROL=1 drops the renamed one.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
compare_runs rotation --worker-index -1 --reference no-epochs --kill-steps 200 --command "$model"
exit $((failure_count > 0))
