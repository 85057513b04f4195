#!/bin/bash
# Under regions, a directory that the repeated initialization creates is not discarded.
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
compare_runs renamed-directory --worker-index -1 --job-option=--snapshot=regions --kill-steps "$kill_steps" --command "$model"
exit $((failure_count > 0))
