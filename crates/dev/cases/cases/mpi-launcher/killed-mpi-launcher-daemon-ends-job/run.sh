#!/bin/bash
# A killed process of --mpi-launcher must cause a rollback, and not end the job. CONTROL=1 omits it. Needs root.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
status=0
for variant in ${VARIANTS:-daemon proxy}; do
    timeout -s KILL 90 unshare --pid --mount --net --ipc --fork --kill-child --mount-proc \
        python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$variant" || status=$?
    [ "$status" -lt 2 ] || exit 2
done
exit "$status"
