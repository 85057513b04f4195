# Under Slurm, `--take-over` exits with 2 if an outage begins during its probe

## Found by
Tester of the operator's tools.

## Symptom
Trigger: the shared file system starts to return `EIO` after `--take-over` has found the job and before it starts its agents. That time includes
the step `respare-probe`, which lasts seconds on a large allocation, and longer with a crashed node. A random campaign hit it once in 7 trials.

Promise: the running job waits for such an outage (docs/operations.md), and so does `--take-over` (journal/bugs/take-over-finds-no-job-during-file-system-errors.md,
whose cause names `run_in_allocation`). An outage that begins just before the search, or at the start of the agents' steps, is waited for.

Expected: the take-over follows the outage. Got: status 2, `cannot create .../.respare/slurm: Input/output error`. The manual's campaign script then cancels
the next successor, and the run ends at its time limit.

Frequency: 3 of 3; control 0 of 2. 4d09dfa5 has it.

## Cause
In `run_job` (cli/src/run/mod.rs), only `TakeOver::find_job` is inside `repeat_during_outage`. `run_in_allocation` (run/slurm_launcher.rs) creates its directory and
secret without it. From reading, so do `inspect_running_programs`, `set_spare_commands` and `EventWriter::open_shared`. `slurm-take-over-exits-on-full-disk` has the same cause.

## Fix
The writes and reads of a starting take-over are repeated for `--unrecoverable-timeout` after an outage or a full disk,
as its search is.

## Cost
None.

## Test
The case `slurm-take-over-exits-on-outage-during-start`.
