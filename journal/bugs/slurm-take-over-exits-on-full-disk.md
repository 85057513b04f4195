# Under Slurm, `--take-over` exits with 2 if the disk is full when it starts

## Found by
Tester of the operator's tools.

## Symptom
Trigger: the successor of the manual's campaign script starts at any time while the disk or the quota of the launch directory is full.
The running job survives that (docs/operations.md, "The disk or the quota is full").

Promise: journal/bugs/take-over-finds-no-job-during-file-system-errors.md names this very error (`slurm/secret-*`) and says that `--take-over` waits "also while the
disk is full". That fix covers only the search, whose one write, `take-over-JOB`, is empty and succeeds on a full disk.

Expected: the take-over waits for space. Got: at once status 2, `cannot write .../.respare/slurm/secret-...: No space left on device`. The campaign script then
cancels the next successor, so nothing takes the run over, and it ends at its time limit.

Frequency: 3 of 3; control 0 of 2. 4d09dfa5 has it.

## Cause
`run_in_allocation` (cli/src/run/slurm_launcher.rs): `create_dir_all` and `write_private_file(&secret_path, ..)` are outside `repeat_during_outage`.
Check the other writes of a starting take-over too: `SpareJobs::write_script`, `EventWriter::open_shared`, and those of its agents.

## Fix
The writes and reads of a starting take-over are repeated for `--unrecoverable-timeout` after an outage or a full disk,
as its search is.

## Cost
None.

## Test
The case `slurm-take-over-exits-on-full-disk`.
