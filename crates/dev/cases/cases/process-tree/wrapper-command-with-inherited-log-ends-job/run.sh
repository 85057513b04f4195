#!/bin/bash
# A wrapper holds a log, and runs short commands beside the model, which inherit its descriptor. A checkpoint during such a
# command must not end the job. With CONTROL=1 they inherit /dev/null.
# shellcheck disable=SC1091,SC2016,SC2154
. "$(dirname "$0")/../../common/common.sh"
compile_c
compare_runs inherited-log --worker-index -1 --kill-steps "" --command bash -ec '
    exec 5> "log.${OMPI_COMM_WORLD_RANK:-$RESPARE_RANK}"
    [ -z "${CONTROL:-}" ] || exec 5> /dev/null
    echo started >&5
    "$0" 5>&- &
    while kill -0 $! 2> /dev/null; do rm -f absent; done
    wait $!
    echo finished >&5' "$model"
exit $((failure_count > 0))
