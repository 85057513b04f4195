#!/bin/bash
# Like working-copy-time-counts-toward-step-timeout, with regions. The step timer then also runs for rank 1, which waits in MPI
# on another worker than the one that copies the file.
SNAPSHOT=regions exec "$(dirname "$0")/../working-copy-time-counts-toward-step-timeout/run.sh" "$@"
