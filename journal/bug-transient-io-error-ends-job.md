# One transient error ended the job

## Found by
Review of the code.

## Symptom
A single `EIO` gave status 1, and a job that failed on a full disk named no `unpublished` directory.

## Cause
Only contention was retried, and the job's end stopped at its marker.

## Fix
A publication and the job's end are tried 4 times. See `bug-finalization-error-keeps-status-zero.md` for the full disk.

Left: An `EIO` while an epoch is sealed still ends the job with status 1.

## Cost
None.

## Test
`one_io_error_does_not_fail_a_publication`.
