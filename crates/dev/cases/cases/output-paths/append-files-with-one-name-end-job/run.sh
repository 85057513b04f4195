#!/bin/bash
# create_state opens two AppendFiles under one name, and renames each. Both must be complete after a node failure.
# CONTROL=1 gives each its own first name.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
compare_runs one-name --worker-index -1 --reference no-epochs --kill-steps 20 --command "$model"
exit $((failure_count > 0))
