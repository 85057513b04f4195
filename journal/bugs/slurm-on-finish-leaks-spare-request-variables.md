# `--on-finish` passes a spare request's variables to the next job, whose take-over then fails

## Found by
Tester of the operator's tools.

## Symptom
Trigger: a chain with `--output-directory`, `--continue` and `--spares-on-demand`. The batch host is lost and no voter is left in the first allocation, so the agent of a spare
job runs `--on-finish`, which submits the next job, as in docs/getting-started.md. That job is a campaign, and queues a successor with `--take-over`.

Promise: the command gets "the script's variables" (docs/slurm.md), and `--take-over` moves a running job.

Expected: the successor takes the next job over. Got: its agents print "the job that requested this spare has ended" and exit, and the command exits with 2.
The manual's script then cancels the further successor, so the run ends at its time limit. From reading, `--join` from that job fails likewise, and without
`--output-directory` its `respare status`, `stop` and `drain` address the previous job's directory.

Frequency: every run. Control: without lost nodes, the take-over succeeds. 4d09dfa5 has it.

## Cause
`SpareCommands::run_script` (cli/src/spares.rs) sets `RESPARE_JOB_ID`, `RESPARE_SPARE_REQUEST` and `RESPARE_OUTPUT_DIRECTORY`, and the spare job exports them to its agent.
`run_finish_command` (cli/src/finish_command.rs) does not remove them, nor `RESPARE_JOB_TMPDIR`, and `sbatch` exports them to all later jobs of the chain.
`report_obsolete_request` (cli/src/agent/joining.rs) then finds that job ended.

## Fix
`script_environment.rs` removes the variables of the request and of the adoption from the user's commands.

## Cost
None.

## Test
The case `slurm-on-finish-leaks-spare-request-variables`.
