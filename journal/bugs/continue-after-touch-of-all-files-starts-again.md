# Continue after touch of all files starts again

## Found by

Tester of upgrades and verify.

## Symptom

`find output launch -type f -exec touch {} +` between two jobs of a chain, as users do against a purge of scratch space.
No content changes.

Expected: the chain continues from step 20, or status 2. Got: the job starts from the first input again, and overwrites
the restart of step 20 with that of step 10, with status 0 and no warning.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/hidden_inputs.rs, is_input_newer returns true before it looks at find_time_reset.
was_input_changed_before_copy compares the content only if the input was touched first, so the result depends on the
order of `find`.

## Fix

The job ends with status 2, also for an input that a job has removed. See [the design](../guessed-verdicts-design.md).

## Cost

After a copy without times, an input with unchanged content must be touched a second time.

## Test

Case `continue-after-touch-of-all-files-starts-again`.
