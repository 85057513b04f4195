#!/bin/bash
# A wrapper starts the model in the background, and removes a file that it holds open once the model has started.
# The repeated wrapper's `rm` must succeed too, and so must an `mv`. CONTROL=1 omits the kill.
# `rm` does not inherit the file, which is the subject of wrapper-command-with-inherited-log-ends-job.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
kill_steps=60; [ -z "${CONTROL:-}" ] || kill_steps=
compare_runs removed-marker --worker-index -1 --kill-steps "$kill_steps" --command bash -ec '
    rank=${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}
    exec 5> "starting.$rank"
    "$0" 5>&- &
    until [ -e "started.$rank" ]; do sleep 0.02 5>&-; done
    rm "starting.$rank" 5>&-
    wait $!
    echo finished > "status.$rank"' "$model"
kill_steps=20,80; [ -z "${CONTROL:-}" ] || kill_steps=
compare_runs renamed-log --worker-index -1 --kill-steps "$kill_steps" --command bash -ec '
    rank=${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}
    exec 5> "starting.$rank"
    echo started >&5
    "$0" &
    until [ -e "started.$rank" ]; do sleep 0.02 5>&-; done
    mv "starting.$rank" "running.$rank"
    wait $!
    echo finished >&5' "$model"
exit $((failure_count > 0))
