#!/bin/bash
# The case mpich-finalize-hangs-over-tcp with --snapshot regions. CONTROL=1 omits the delay of a rank's flush.
SNAPSHOT=regions exec "$(dirname "$0")/../../hangs-and-outages/mpich-finalize-hangs-over-tcp/run.sh" "$@"
