#!/bin/bash
# A restart writer also writes to a redirected stderr and to a pointer file, which the job has from its previous run. The
# published files must not depend on the epochs. No node fails. With CONTROL=1 the writer writes only its restart file.
# shellcheck disable=SC1091,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/input"
echo restart.previous > "$work_directory/input/restart.pointer"
compare_runs side-effects --ranks 1 --kill-steps '' --job-option=--snapshot=regions --reference no-epochs \
    --input-directory "$work_directory/input" --command sh -c 'exec "$0" > log 2>&1' "$model"
exit $((failure_count > 0))
