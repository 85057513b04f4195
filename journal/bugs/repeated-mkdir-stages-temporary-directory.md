# A repeated mkdir -p staged the ancestors of TMPDIR

## Found by

Review of file errors.

## Symptom

After a node failure the script's temporary directory did not exist, and the job failed.

## Cause

`mkdir` succeeded on existing ancestors, and staged them.

## Fix

A creation is repeatable only for a name that did not exist before the job.

## Cost

None known.

## Test

The case `repeated-mkdir-stages-temporary-directory`.
