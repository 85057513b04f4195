# `shared-output-sibling-ends-job`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of output-segment-siblings-discarded.
- Class: loud failure. Priority: P2. Promise: A10.
- Trigger: The program writes PATH.idx beside a shared path of respare_get_output_path. Both files must be published, as
- under mpiexec. CONTROL=1 omits RESPARE_OUTPUT_SHARED.
- Expected both files; got status 1 (the journal says 2).
- Cause: see journal/bugs/output-segment-siblings-discarded.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The agent leads each call on a path beside a segment to the same path beside its name, at once and on every node. Adopting
such files at the cut was rejected: it loses the older content of a file that is opened for appending, and reorders
writes by name. After a rename between a sibling and a `CREATE`, that path stands for its name too.

Left: a file whose name contains that of an `APPEND` path is still adopted at the cut, so beside a shared one it ends the
job. For `mpiexec`, see append-sibling-is-lost-outside-respare.md. With `--no-stage-relative-paths` the agent sees no call, and the refusal remains.

## Cost

One marker per name and epoch, and two lookups per call on an output path. Not measured.

## Test

Cases `shared-output-sibling-ends-job` and `output-path-derived-and-unlinked`.
