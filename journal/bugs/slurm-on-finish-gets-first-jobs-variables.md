# After a take-over, an agent runs `--on-finish` with the first script's variables

## Found by
Tester of the operator's tools.

## Symptom
Trigger: a job that has taken the program over loses its batch host, so an agent runs `--on-finish`. The script exports a variable that differs
between the jobs of the campaign, such as an archive directory, or the id of its queued successor so that the command can cancel it.

Promise: `--on-finish` runs "with the job's status in `RESPARE_EXIT_STATUS` and the script's variables" (docs/slurm.md).

Expected: the value of the script that has passed this command, as when its launcher runs it. Got: the value of the campaign's first script,
beside the current `SLURM_JOB_ID`. So the command archives to another directory, depending on a fault. With an exported `next_job` in the second job,
`scancel $next_job` would cancel the very job in which the command runs. From reading, `--spare-command` gets the same stale environment, without any fault.

Frequency: every run. Control: with the batch host alive, the value is right. 4d09dfa5 has it.

## Cause
`adopt_environment` (cli/src/agent/joining.rs) replaces the environment of the agent's own process with that of the first launch, which is right for the ranks.
`run_finish_command` (cli/src/finish_command.rs) and `SpareCommands::run_script` then inherit it through `create_script_command`.

## Fix
The adoption records how to undo itself, and `script_environment.rs` applies that to `--on-finish`, the spare commands
and the watcher. Left: the spare command of a take-over on one host, whose agents inherit the adopted variables.

## Cost
None.

## Test
The case `slurm-on-finish-gets-first-jobs-variables`.
