#!/bin/bash
# An outside reader holds a shared lock on a file that the job replaces. CONTROL=1 takes no such lock.
# shellcheck disable=SC1091,SC2154,SC2317
. "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -I"$common_directory" "$case_directory/model.c" -o "$model" || exit 2
run_beside_reader() {
    echo old > history
    if [ -n "${CONTROL:-}" ]; then "$@" "$model"; else flock --shared --close history "$@" "$model"; fi
}
compare_launchers replaced run_beside_reader
exit $((failure_count > 0))
