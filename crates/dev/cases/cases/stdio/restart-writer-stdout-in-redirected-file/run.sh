#!/bin/bash
# What a restart writer prints is discarded from the stdout pipe, but not from a redirected stdout.
. "$(dirname "$0")/../../common/common.sh"
compile_c
redirection='> "log.$RESPARE_RANK"'; [ -z "${CONTROL:-}" ] || redirection=
compare_runs redirected-stdout --kill-steps '' --job-option=--snapshot=regions --reference no-epochs \
    --command sh -c "exec \"\$0\" $redirection" "$model"
exit $((failure_count > 0))
