# A library's error on one spare ends a job that has a healthy spare

## Found by

Tester of the fixes on NFS, while trying e9881ae6.

## Symptom

A worker dies. On the spare that replaces it, and nowhere else, the mount of a library keeps returning `EIO`, as a stale mount of a site's modules does. A second spare is healthy.

Expected (docs/operations.md): that node is replaced, after 15 failure timeouts "if only some files fail". Got: it keeps the rank for 60 failure timeouts (120 s by default).

- With a shorter `--unrecoverable-timeout`, as in the case, the job ends with status 1 (2 of 2; the control passes).
- With two such spares and a healthy third, the job ended with status 1 too (1 of 1, timeouts of 1 s and 90 s). By the code, no second replacement is ever tried, so the
  default timeouts do not help.

This is new in e9881ae6: the build before the fixes recovers from both in about a second, and 4d09dfa5 passes the case.

## Cause

`report_launch_exit` (supervisor/src/launch_errors.rs) now reports `OutputFailed` instead of a node fault. `replace_failing_writer` (protocol/src/coordinator/mounts.rs) waits
while `may_lease_be_pending`, which always holds after the node loss that has given the spare its rank, although a lease cannot explain an `EIO` of a library. It also requires
`fault_count == 0`. The program's own file takes the same path (brief-error-of-program-file-ends-job; not tried). A spare that can read the code files is evidence of a local fault.

## Fix

The [bound on each node's wait](program-error-of-two-spares-ends-job.md), made after this find's build, also covers libraries, at the cost that is recorded there.
The case passes without a further change. The variant with two faulty spares was run only for the program's own file.

## Test

The case `library-error-of-one-spare-ends-job`.
