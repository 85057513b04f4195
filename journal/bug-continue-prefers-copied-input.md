# `continue-prefers-copied-input` (open)

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of continue-prefers-input-by-ctime.
- Class: wrong result. Priority: P0. Promise: O43.
- Trigger: Three jobs chain with `--output-directory --continue`. The third starts in a `cp -r` copy of the inputs, which
- has their content and new modification times. CONTROL=1 copies with `cp -a`.
- Expected step 15 and 16 history lines; got status 0, step 5 and 6 lines, so two jobs' results are lost.
- Cause: see journal/bug-continue-prefers-input-by-ctime.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

None has been attempted.

## Test

Case `continue-prefers-copied-input`, which is expected to fail.
