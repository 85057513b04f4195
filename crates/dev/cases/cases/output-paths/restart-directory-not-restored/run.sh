#!/bin/bash
# The restart read directory is not what the rank wrote: without files the rank is told "fresh start".
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=100; [ -z "${CONTROL:-}" ] || kill_steps=
compare_runs rank-without-files --worker-index -1 --job-option=--snapshot=regions --kill-steps "$kill_steps" --command "$model"
exit $((failure_count > 0))
