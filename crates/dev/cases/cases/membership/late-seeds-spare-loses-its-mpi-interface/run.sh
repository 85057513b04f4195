#!/bin/bash
# A spare that joins with --seeds has another name for its network interface, and its own OMPI_MCA_btl_tcp_if_include.
# It must replace a lost worker. With CONTROL=1 all hosts have the same name. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
