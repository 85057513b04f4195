#!/bin/bash
# --mpi-launcher sets a variable with -x, which the agents have with different values. After the replacement of the worker, its rank
# must still get the launcher's value. CONTROL=1 replaces no worker. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$include_directory" -I"$common_directory" "$case_directory/../../membership/seed-spare-environment-changes-result/model.c" \
    -o "$model" "${link_options[@]}"
source "$common_directory/outage_job.sh"
