#!/bin/bash
# After a rollback in place, the wrapper script of a Rust rank writes to a file of the lost generation.
. "$(dirname "$0")/../../common/common.sh"
compile_rust
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
compare_runs redirected-wrapper --worker-index -1 --reference respare --kill-steps "$kill_steps" \
    --command sh -c 'exec > "log.$RESPARE_RANK"; echo started; "$0"; echo "finished with status $?"' "$model"
exit $((failure_count > 0))
