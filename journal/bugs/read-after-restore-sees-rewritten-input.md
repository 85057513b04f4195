# `read-after-restore-sees-rewritten-input`

## Found by

The developer of the parent fix; reproduced by a tester.

## Symptom and cause

- Remainder of reinitialization-reads-changed-input.
- Class: wrong result. Priority: P0. Promise: B11, A13.
- Trigger: With regions, the initialization reads a parameter after respare_restore. The program later rewrites that file
- for the next job, so a repeated initialization must still read the first version. CONTROL=1 kills no node.
- Expected damping=0.99; got status 0 and the next job's value.
- Cause: see journal/bugs/reinitialization-reads-changed-input.md.
- Frequency: 10 of 10 on 84a14cb. The control passed 3 of 3. Not run on 0ff85c6.

## Fix

The first initialization records which existing files it reads after its query. A resumed rank, also of the Rust API,
reads the first version of such a file if the job has rewritten, replaced or removed it once (`initialization/job_changes.rs`).

Left: a file that the job has changed repeatedly, appended to, or updated in place with binary content shows its published
version, as in 0.3.0. No complete fix exists: a program that reads a parameter and one that reads its own counter make the
same calls and need different versions. A counter that exists before the job and was rewritten exactly once is now taken for a
parameter; it is unregistered state, which regions do not support.

## Cost

A restore compares up to 1 MiB per lookup of such a file. Not measured.

## Test

The case `read-after-restore-sees-rewritten-input`. `resumed-rank-tells-inputs-from-histories` has further variants.
