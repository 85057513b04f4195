# A temporary link to moved results prevented all epochs

## Found by

A tester.

## Symptom

After `mv $TMPDIR/results .; ln -s $PWD/results $TMPDIR/results`, the job ended with `no image can be saved: rank 0 cannot read
.../results/table`. 0ff85c6 has this bug too.

## Cause

A cut followed the link to the staged `results/table`, and took it for a scratch file, which it reads without staging.

## Fix

That of temporary-directory-replaced-by-link-ends-restore.md: a listed path below a link is saved as absent.

## Cost

None beyond that fix.

## Test

The case `temporary-link-to-moved-results-ends-job`.
