#!/bin/bash
# The hosts' stateful firewalls forget a connection that is idle for 10 failure timeouts, and the checkpoint interval is longer. MPI uses
# another network. The job must save its next epoch without a rollback. With CONTROL=1 the firewalls forget nothing. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
