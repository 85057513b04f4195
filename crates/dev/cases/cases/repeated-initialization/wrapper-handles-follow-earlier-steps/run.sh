#!/bin/bash
# Further changes by a rank of the descriptors and the working directory of its wrapper, with two restores each.
# CONTROL=1 omits the kills.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=20,60; [ -z "${CONTROL:-}" ] || kill_steps=

# compare_wrapper LABEL SCRIPT: in SCRIPT, $0 is the model. The directories input.RANK exist before the job.
compare_wrapper() {
    mkdir -p "$work_directory/$1"/{plain,protected}/input.{0,1}
    seq 100 109 | tee "$work_directory/$1"/{plain,protected}/input.{0,1}/table > /dev/null
    compare_runs "$1" --worker-index -1 --kill-steps "$kill_steps" --command bash -c \
        'rank=${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}; '"$2" "$model"
}

compare_wrapper moved-stdout '{ echo started; "$0" move-stdout; echo finished; } > "log.$rank"'
compare_wrapper closed-input 'exec 7< "input.$rank/table"; "$0" consume-input; cat <&7 > "rest.$rank"'
compare_wrapper rotated-log 'exec > "log.$rank"
    "$0" mkdir "old.$rank" rename "log.$rank" "old.$rank/log" create "log.$rank"; echo finished'
compare_wrapper exchanged-logs 'exec > "a.$rank" 2>&1 3> "b.$rank"; echo started >&3
    "$0" rename "a.$rank" "c.$rank" rename "b.$rank" "a.$rank" rename "c.$rank" "b.$rank"; echo finished; echo second >&3'
compare_wrapper removed-log 'exec > "log.$rank"; "$0" unlink "log.$rank" create "log.$rank"; echo finished'
compare_wrapper recreated-directory 'cd "input.$rank"; exec > log; cat table
    "$0" chdir .. rename "input.$rank" "run.$rank" mkdir "input.$rank" chdir "input.$rank" create log
    cat table; echo finished > status'
compare_wrapper renamed-input 'cd "input.$rank"; exec > log; "$0" rename "../input.$rank" "../run.$rank"; cat table'
exit $((failure_count > 0))
