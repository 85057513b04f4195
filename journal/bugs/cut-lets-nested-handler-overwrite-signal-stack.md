# A cut lets a nested handler overwrite the alternate signal stack

## Found by

Tester of the clients.

## Symptom

A handler with `SA_ONSTACK` calls MPI, as one that writes the restart after a stop signal does, and a cut falls in that call.
A second signal whose handler has `SA_ONSTACK`, here a timer's, arrives during the cut. There is no fault.

Promise: P2, and the invariant of `cut-effects` that a cut changes no result of the program.

Expected: `restart 128`, as under `mpiexec`. Got: status 0 with `restart 0`, since the second handler has overwritten the local
variables of the first. If the first handler returns instead of exiting, the rank crashes. The damage is in the saved epochs, so
the job then ends with status 139 after 4 rollbacks.

Frequency: every run, with Open MPI 4 and MPICH 4. The control, whose timer handler lacks `SA_ONSTACK`, passes. 4d09dfa5 has it too.

## Cause

`image/src/cut.rs` `take_cut` moves to a runtime stack (`run_on_runtime_stack`) with the program's signal mask, and
`drop(suspension)` in `save_and_resume` unblocks the signals while the thread is still on that stack. The kernel decides by the
stack pointer whether a thread is on its alternate stack. So it starts the second handler at the top of that stack, over the
frames of the first. Every signal that becomes pending during the cut is delivered there.

## Fix

A thread that leaves its alternate stack for a runtime stack disables the alternate one until it returns, with all signals blocked
during both switches (`image/src/runtime_stack.rs`). A nested handler then runs on the runtime stack.

## Cost

One `sigaltstack` per thread and cut.

## Test

Case `cut-lets-nested-handler-overwrite-signal-stack`.
