# Only the first task of a step waits for an ending predecessor, so the other agents start from the older restart

## Found by
Tester of the fixes.

## Symptom
Trigger: a singleton chain with `srun respare agent` (docs/slurm.md, "Starting the agents yourself") and no `--output-directory`. The first job is `COMPLETING`, and needs over
30 s of its `KillWait` (300 s here) to write and publish its restart. No fault.

Promise: "A Slurm job waits for a predecessor in its directory that is `COMPLETING`" (CHANGELOG, 11cb439f); "The next job needs no option" (docs/getting-started.md).

Expected: the next job reads the new restart. Got, with a spare: the other agents form the job without task 0. It reads the OLDER restart and succeeds.
Got, without a spare (`SPARE_COUNT=0`): they exit with 2, "the other agents of this step did not appear", and blame the file system. The case shortens `--unrecoverable-timeout`
to 8 s; from reading, the default start timeout of 120 s moves that exit to 150 s.

Frequency: every run. Control: `afterany` passes. The older restart is a remainder: the build before 11cb439f reads it too. The exit is new with 11cb439f. 4d09dfa5 was not run.

## Cause
`run_node` (cli/src/agent/mod.rs) calls `complete_killed_publications`, and so `wait_for_ending_jobs`, on the first task only. The others wait for it in `share_refusal`
(slurm/src/rendezvous.rs) for `CHECK_TIMEOUT` (30 s), and then go on. Only with `--continue` does each agent wait itself, and only for the output directory.

## Fix
Every agent that does not join waits for ending jobs (`finish_earlier_jobs`). Only the first task completes their publications.

## Cost
One `squeue` per agent, not per step, if a directory has another Slurm job's unfinished job.

## Test
The case `slurm-agents-start-without-waiting-first-task`. It takes about 65 s, since it must exceed `CHECK_TIMEOUT`.
