# An agent without `squeue` exits if a killed Slurm job has left its job directory

## Found by
Tester of the fixes.

## Symptom
Trigger: `srun respare agent --interface eth0` runs where Slurm's commands are absent, as in a container (docs/slurm.md, "Starting the agents yourself"). An earlier job in the same
launch directory was killed with all its agents, and has long left the queue.

Promise: "The next job needs no option" (docs/getting-started.md). Without `--continue`, such an agent otherwise only warns about the missing commands.

Expected: the next job runs. Got: its first task exits with "cannot run squeue; add Slurm's commands to PATH". From reading, the other agents then give up at the start timeout
unless a spare fills in, and every later job does the same while that job directory stays unfinished. A `squeue` that fails for a busy controller takes the same path.

Frequency: every run. Control: after a job that has succeeded it passes. A regression of 11cb439f: the build before it passes.

## Cause
`wait_for_ending_jobs` (slurm/src/lifetime.rs) propagates the errors of `squeue` and `scontrol`, and runs them even if that job has no live agents.
`release_output_directory` (cli/src/job_directory.rs) guards its own query with `which("squeue")`.

## Fix
If `squeue` or `scontrol` fails, the agent warns, takes each unfinished job for one that may be ending, and waits for its live agents
for at most the default `KillWait`. A killed job has none. Testing for live agents before the query was rejected: it takes 0.5 s per running job of an array.

## Cost
Without Slurm's commands, a job that starts beside a running one in the same directory waits 30 s. A longer `KillWait` is not known there.

## Test
The case `slurm-agent-without-squeue-exits-after-killed-job`.
