# An exit in the restart writer hangs a job with a wrapper

## Found by

Tester of the fixes.

## Symptom

With regions, a rank behind any wrapper that stays (`sh -c '"$@"; exit'`, `/usr/bin/time`) calls `exit(3)` between
`respare_begin_checkpoint` and `respare_complete_checkpoint`, as a restart writer does after a NaN or a failed write.
Expected, as under `mpiexec` and without the wrapper: the job ends with status 3. Got: the job hangs without a message,
for over 400 failure timeouts, and SIGTERM does not end it. The rank is a zombie, and its shell stays suspended. It shows every time. A rank that is
killed there is noticed. It is no regression: the build before this session's fixes and 4d09dfa5 have it too.

## Cause

The tree manager suspends the wrapper for the cut, until the epoch is sealed (`serve_cuts` in
lower-half/src/tree/manager.rs, `continue_trees` in supervisor/src/epoch/tree_cut.rs). The epoch waits for the rank's
writer, and the supervisor waits for the exit status of the suspended wrapper. `wait_for_program` reports such an end
with `ProgramEnded`, but only during a restore.

## Fix

The manager also watches the program while the members are suspended for a cut. If it has ended, the manager exits. The members then
continue, the supervisor discards their image, and the wrapper reports the status as it does between cuts. `ProgramEnded` would skip
the rest of the wrapper, which runs under `mpiexec`.

## Cost

One read of `/proc/PID/stat` per 50 ms between a cut and its seal.

## Test

Case `exit-in-restart-writer-hangs-wrapper`.
