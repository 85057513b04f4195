#!/bin/bash
# A job has waited for a requested node for longer than --unrecoverable-timeout, as --spare-timeout allows. A pause of
# another worker, which is shorter than both timeouts, must not end it. CONTROL=1 omits that pause. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/outage_job.sh"
