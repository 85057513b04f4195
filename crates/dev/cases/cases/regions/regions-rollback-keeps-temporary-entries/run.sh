#!/bin/bash
# With regions, temporary entries of the first run and of lost steps survive a rollback. CONTROL=1 omits the kill.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
export TMPDIR=$work_directory/tmp
mkdir "$TMPDIR"
kill_steps=20; [ -z "${CONTROL:-}" ] || kill_steps=

# compare_wrapper LABEL SCRIPT: in SCRIPT, $0 is the model and $scratch is an unused temporary path.
compare_wrapper() {
    compare_runs "$1" --worker-index -1 --kill-steps "$kill_steps" --job-option=--snapshot=regions --command bash -c \
        'rank=${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}; scratch=$TMPDIR/$1-${PWD##*/}-$rank; '"$2" "$model" "$1"
}

compare_wrapper wrapper-copy 'mkdir "input.$rank"; echo 1 > "input.$rank/namelist"; cp -r "input.$rank" "$scratch"; "$0"; cp -r "$scratch" "result.$rank"'
compare_wrapper wrapper-mkdir 'mkdir "$scratch" && "$0"'
compare_wrapper step-mkdir '"$0" "$scratch"'
exit $((failure_count > 0))
