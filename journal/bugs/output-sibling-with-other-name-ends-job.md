# `output-sibling-with-other-name-ends-job`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of output-segment-siblings-discarded.
- Class: loud failure. Priority: P2. Promise: A10.
- Trigger: The program writes index.txt in the directory of a path of respare_get_output_path. Both files must be
- published, as under mpiexec. CONTROL=1 names the second file PATH.idx.
- Expected both files; got status 1 (the journal says 2).
- Cause: see journal/bugs/output-segment-siblings-discarded.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

See shared-output-sibling-ends-job.md.

## Cost

See that file.

## Test

Cases `output-sibling-with-other-name-ends-job` and `output-path-derived-and-unlinked`.
