# An error in the job's last step kept status 0

## Found by
Review of file errors.

## Symptom
A private directory stayed readable, and the job succeeded.

## Cause
The callers of `mark_job_finished` only warned, and `run` then removed the markers.

## Fix
That step is tried 4 times. If it still fails, the status is 1 and the job directory stays. The permissions of the group and of
others no longer wait for it. On a full disk, a failed job writes an empty marker and keeps its `unpublished` directory.

## Cost
None.

## Test
The case `finalization-error-keeps-status-zero`.
