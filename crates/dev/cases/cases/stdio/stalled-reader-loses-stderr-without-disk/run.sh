#!/bin/bash
# As stalled-reader-loses-stderr, but the temporary directory is in memory. CONTROL=1 omits --step-timeout and the delay.
AGENT_TMPDIR=/dev/shm exec "$(dirname "$0")/../stalled-reader-loses-stderr/run.sh" "$@"
