#!/bin/bash
# Under regions, descriptor 1 stays exempt from the open-file audit after the program reopens it.
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
# A refusal with status 2 is as acceptable as a complete log.
compare_runs reopened-stdout --worker-index -1 --job-option=--snapshot=regions --reference respare --accept-refusal \
    --kill-steps "$kill_steps" --command sh -c 'exec "$0" > "startup.$RESPARE_RANK"' "$model"
exit $((failure_count > 0))
