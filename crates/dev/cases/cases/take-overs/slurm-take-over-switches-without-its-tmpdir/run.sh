#!/bin/bash
# The second job of slurm-take-over-loses-job-specific-tmpdir may not create the first job's TMPDIR.
LOCAL_DISK_MODE=755 exec "$(dirname "$0")/../slurm-take-over-loses-job-specific-tmpdir/run.sh" "$@"
