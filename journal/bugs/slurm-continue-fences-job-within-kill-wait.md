# `--continue` fences a live job that Slurm lists as `COMPLETING`, and its restart is lost

## Found by
Tester of the operator's tools.

## Symptom
Trigger: a chain with `--output-directory` and `--continue` whose script starts `srun respare agent` (docs/slurm.md, "Starting the agents yourself"). The first job
reaches its time limit or is cancelled, and its model writes a restart after SIGTERM, within `KillWait`. Slurm lists it as `COMPLETING` from the signal on. The next job starts meanwhile on other
nodes: `--dependency=singleton` does not wait for that state, and nor does an `sbatch` after `scancel`. No fault.

Promise: "A job that was killed counts as ended once all of its agents are dead"; `--continue` "adds to the output of one that has ended" (docs/output.md).

Expected: the next job waits or is refused, and the restart is published, as under `srun`. Got: the next job removes the staging directory of the live job. That one rolls back 4 times with
"staging-JOB is missing", and fails. Its restart and everything since its last epoch are gone, and the next job succeeds from the older state.

Frequency: every run. Control: `afterany` passes. 4d09dfa5 has it. From reading, `respare run` is not affected, since its launcher checks the directory first.

## Cause
`release_abandoned_output` (slurm/src/lifetime.rs) takes `COMPLETING` for ended, and calls `mark_job_finished` without testing `has_live_agents`.
`discover_step_agents` (cli/src/agent/discovery.rs) calls it before `release_output_directory`. The state also covers the whole of `KillWait`, not only an epilog.

## Fix
A job under Slurm first waits for the agents of each unfinished job of its directories whose Slurm job is `COMPLETING`, for at most `KillWait`
(`wait_for_ending_jobs`).

## Cost
One `squeue` if a directory has another Slurm job's unfinished job. An independent job beside an ending one waits too, and so does the successor of one with a paused agent.

## Test
The case `slurm-continue-fences-job-within-kill-wait`.
