#!/bin/bash
# Each rank reads from a data server, closes that connection, and computes a long step in which it polls with MPI_Test. Nothing fails,
# so the job must not roll back. CONTROL=1 omits the connection. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mode_options=(-DUSES_REGIONS -I"$include_directory" "${link_options[@]}")
[ -z "${IMAGES:-}" ] || mode_options=()
"mpicc.${MPI_LIBRARY:-openmpi}" -O1 "$case_directory/model.c" -o "$work_directory/polling_model" "${mode_options[@]}"
source "$common_directory/outage_job.sh"
