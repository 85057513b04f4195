# Sigterm precedes late handler of regions rank

## Found by

Tester of fixes.

## Symptom

A program with regions installs its SIGTERM handler some time after its first checkpoint call (25 s here). A worker is
drained, and the job gets SIGTERM once it computes again. By the code, a take-over, or a crash soon after an epoch, does
the same.

Expected: the rank gets the signal once it has its handler again, and the program stops in order with status 0, as on
4d09dfa5. Got: the rank on the former spare is killed one failure timeout after its start; status 143, no restart file.

Frequency: see the tester's report; 4d09dfa5 and 1c3bbe16 pass..

## Cause

a178d7e5, `try_signal` (supervisor/src/signals.rs) limits the wait to `get_repetition_timeout`, T + 2 * the undone time.
That assumes that the handler was installed in the undone work, which holds for images only. Regions restore no handler:
every new process installs it anew, however little work was undone. A drain undoes almost none, and a former spare has
no `earlier_checkpoint_interval`. The rank on the surviving worker did wait.

## Fix

The shorter wait applies only to a generation that resumes images, or starts from the beginning. With regions, a former
spare waits for two intervals again, so [the first bug](take-over-withholds-forwarded-sigterm.md) remains for a
program with regions and no handler. Saving the mask of handlers with each epoch would tell the two apart, and is not
built.

## Cost

None.

## Test

Case `sigterm-precedes-late-handler-of-regions-rank`.
