#!/bin/bash
# A worker dies while the ports of MPI's network are down for 5 s. The ranks, which poll with MPI_Testall, must continue
# once they are up. CONTROL=1 kills the worker after the outage. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
model=$work_directory/polling_model compile_c
source "$common_directory/outage_job.sh"
