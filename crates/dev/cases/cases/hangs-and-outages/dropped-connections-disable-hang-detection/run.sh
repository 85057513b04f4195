#!/bin/bash
# A firewall loses its table, and silently drops all established connections between two workers. New connections work. The ranks
# wait in MPI, and must be rolled back. CONTROL=1 drops only MPI's connections, and keeps those of the agents. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
