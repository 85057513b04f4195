# Placeholder text enters rewritten scratch file

## Found by

Tester of fixes.

## Symptom

With regions, a step overwrites a temporary file of fewer than 67 bytes without O_TRUNC (a Fortran stream or
direct-access file), and copies or reads it in the same step. An earlier step did the same, and the worker dies in
between.

Expected: The output of a run without a failure. Got status 0, with ' the content of this temporary file was lost with
its node' in the published result.

Frequency: 4 of 4; control 0 of 1. 4d09dfa5 and 1c3bbe16 pass..

## Cause

staging/src/step_files/placeholders.rs: the placeholder has PLACEHOLDER_TEXT, and a first access that writes makes the
file count as this step's, so the rest of that text stays.

## Fix

A placeholder is one zero byte, which any write replaces or would leave as a hole.

## Cost

None.

## Test

Case `placeholder-text-enters-rewritten-scratch-file`.
