#!/bin/bash
# On a worker whose /etc/hosts maps its own name to 127.0.1.1, as Debian's does, the operator drains the host name that
# `respare status` shows. CONTROL=1 maps the name to the host's address. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
source "$common_directory/outage_job.sh"
