# The next job of a singleton chain starts from an older restart while the previous one publishes

## Found by
Tester of the operator's tools.

## Symptom
Trigger: plain `respare run` in a chain with `--dependency=singleton`. The first job has written and closed its restart since its last epoch, and then reaches its
time limit or is cancelled. Slurm starts the next job as soon as the first is `COMPLETING`, that is at SIGTERM. The first job publishes only after its ranks have died. That
needs a publication that outlasts the next job's start, as with restarts of some GB, or a model that uses `KillWait`. The case holds the publication with a lease. No fault.

Promise: "Slurm ends the job. The files are those of a moment that the model really passed, so its last complete restart is usable", and "The next job needs no option"
(docs/getting-started.md). Under `srun` the restart is in place long before the signal.

Expected: the next job reads that restart, or is refused. Got: it reads the previous one, computes the same segment again, and exits with 0 without a warning. With a real model, whose
second run need not write equal bytes, the first job's late files should then end it with a conflict; I have not run that.

Frequency: 5 of 5 with the held publication, 0 of 3 with tiny files and no hold. Control: `afterany` passes. 4d09dfa5 has it.

Related, seen once: with `--output-directory` and `--continue`, the next `respare run` instead exits with 2 ("is still running") after 3 s. That loses no data, but uses up the chain's queued jobs.

## Cause
`complete_last_publication` (publisher/src/claim.rs) returns at once, or after `AGENT_EXIT_TIMEOUT`, if the earlier job has live agents, and jobs may run beside each other.
Nothing waits for a job of the same directory that has got SIGTERM or has ended but not published. `wait_for_running_job` (cli/src/run/take_over.rs) has such a test for `--take-over`.

## Fix
A job under Slurm first waits for the agents of each unfinished job of its directories whose Slurm job is `COMPLETING`, for at most `KillWait`
(`wait_for_ending_jobs`).

## Cost
One `squeue` if a directory has another Slurm job's unfinished job. An independent job beside an ending one waits too, and so does the successor of one with a paused agent.

## Test
The case `slurm-singleton-job-misses-restart-of-ending-job`.
