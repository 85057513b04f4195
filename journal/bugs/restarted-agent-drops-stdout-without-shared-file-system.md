# A restarted agent dropped its ranks' stdout

## Found by

Tester of the control plane.

## Symptom

After it replaced a worker, its ranks' stdout was lost, with status 0.

## Cause

It marked the running job as finished on its own disk, and publishing ignores a finished job.

## Fix

It asks the job's voters first; see [the second run](restarted-seed-runs-job-twice.md). If they were all replaced
and it joins the job nonetheless, its claim undoes the release.

## Cost

Not measured.

## Test

The case `restarted-agent-drops-stdout-without-shared-file-system`, and `only_a_released_job_is_revived`.
