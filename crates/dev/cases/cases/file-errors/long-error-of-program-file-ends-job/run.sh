#!/bin/bash
# As brief-error-of-program-file-ends-job, but the errors last for most of --unrecoverable-timeout. CONTROL=1 omits them. Needs root.
JOB_OPTION=--unrecoverable-timeout=30s POLL_COUNT=500 exec "$(dirname "$0")/../brief-error-of-program-file-ends-job/run.sh" "$@"
