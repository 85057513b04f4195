# The agents of a take-over exit if an outage begins while they start

## Found by
Tester of the operator's tools.

## Symptom
Trigger: the shared file system starts to return `EIO` after an agent of `--take-over` has found the job, and before it has joined. A random campaign hit that once in 14 trials, with an outage of 2 s.

Promise: the running job waits for such an outage (docs/operations.md), and `--take-over` and `--join` do too (journal/bugs/take-over-finds-no-job-during-file-system-errors.md).

Expected: the agents wait, and the switch follows the outage. Got: they exit with 2: "cannot copy stdin" in the case; "cannot read the secret file", "cannot read .../job" and a bare
"Input/output error" in the campaign. If more of them exit than the second job has spares, it never switches. In the campaign, its last agent stayed as a spare, and the command
waited without a further message until the program ended (status 69). A long run would end at the first job's time limit.

Frequency: 3 of 3; control 0 of 2. 4d09dfa5 has it.

## Cause
In `run_node` (cli/src/agent/mod.rs), only `wait_for_running_job` repeats. `adopt_launch`, `discover_job` (`read_secret`, `read_launcher_address`), `Spool::from_running_job` and
`EventWriter::open_shared` return their errors. The launcher neither starts such an agent again, nor ends when too few are left for the switch.

## Fix
With `--join`, each of those calls is repeated for `--unrecoverable-timeout` after an outage or a full disk. Left: the
listing of the claims in `Claimant::new`, and a launcher that waits although too few of its agents remain.

## Cost
None.

## Test
The case `slurm-take-over-loses-agents-in-outage`.
