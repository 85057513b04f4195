# A removed status file costs the last saved epoch

## Found by

The list of known issues; reproduced by its fixer.

## Symptom

After a kill, the user removes a file that the saved epoch rewrites. The next job starts from the previous restart, with a warning.

## Cause

The late publication cannot tell a status file from a pointer or a restart.

## Fix

Open.

## Cost

None.

## Test

The case `removed-status-file-abandons-saved-epoch`, which is expected to fail.
