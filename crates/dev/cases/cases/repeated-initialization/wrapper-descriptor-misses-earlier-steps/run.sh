#!/bin/bash
# The repeated wrapper's descriptors miss what the rank did to them before the cut. CONTROL=1 omits the kill.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
export TMPDIR=$work_directory/tmp
mkdir "$TMPDIR"
kill_steps=20; [ -z "${CONTROL:-}" ] || kill_steps=

# compare_wrapper LABEL SCRIPT: in SCRIPT, $0 is the model and $scratch is an unused temporary path.
compare_wrapper() {
    compare_runs "$1" --worker-index -1 --kill-steps "$kill_steps" --command bash -c \
        'rank=${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}; scratch=$TMPDIR/$1-${PWD##*/}-$rank; '"$2" "$model" "$1"
}

compare_wrapper closed-descriptor '{ echo started; "$0" freopen "model.$rank"; echo finished; } > "log.$rank"'
compare_wrapper renamed-log 'exec >> "log.$rank"; "$0" rename "log.$rank" "old.$rank"; echo finished'
compare_wrapper renamed-directory 'mkdir "new.$rank"; cd "new.$rank"; "$0" rename "../new.$rank" "../run.$rank"; echo finished > status'
exit $((failure_count > 0))
