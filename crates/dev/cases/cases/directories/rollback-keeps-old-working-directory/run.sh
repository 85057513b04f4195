#!/bin/bash
# After a rollback in place, a Rust rank stays in the staging directory of the lost generation.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
compare_runs chdir-in-create-state --worker-index -1 --reference respare --kill-steps "$kill_steps" --command "$model"
exit $((failure_count > 0))
