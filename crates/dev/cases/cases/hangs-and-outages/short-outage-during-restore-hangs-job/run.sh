#!/bin/bash
# Restored ranks initialize MPI during an outage that is shorter than the failure timeout. Needs root.
FAILURE_TIMEOUT=20s exec "$(dirname "$0")/../outage-during-restore-hangs-job/run.sh" "$@"
