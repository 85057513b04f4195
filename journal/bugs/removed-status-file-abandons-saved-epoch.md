# A removed status file costs the last saved epoch

## Found by

The list of known issues; reproduced by a developer.

## Symptom

After a kill, the user removes a file that the saved epoch rewrites. The next job starts from the previous restart, with a warning.

## Cause

The late publication cannot tell a status file from a pointer or a restart.

## Fix

Open. Publishing the removed file anyway was built and run, and passed the case. A user who removed `restart` for a cold start, and kept the log, then got the
old experiment's restart back. The two situations have the same files and plans. The epoch's whole files stay in `unpublished/epoch-N`.

## Cost

None.

## Test

The case `removed-status-file-abandons-saved-epoch`, which is expected to fail.
