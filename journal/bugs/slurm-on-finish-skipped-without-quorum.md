# Slurm on finish skipped without quorum

## Found by

Tester of Slurm.

## Symptom

The batch host is lost, and the job cannot recover because it has lost its quorum: two of three members crash.

Expected: as with a live batch host, `--on-finish` runs with `RESPARE_EXIT_STATUS=3`, and the log has `job_finished`.
Got: neither; the Slurm job is `CANCELLED`, and no file says that the run has failed. A script that resubmits from the
last restart never runs.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/agent/ending.rs, end_agent: `on_finish.filter(|_| has_job_ended)` omits `AgentExit::GaveUp`, for which
only the launcher writes the event.

## Fix

The watcher gets the outcome of the agent that it replaces. Once the batch host is `DOWN` and no agent is alive, it
marks the job as finished, writes `job_finished`, runs `--on-finish` unless that is claimed, and then cancels the Slurm
job.

## Cost

The command starts only after `SlurmdTimeout`.

## Test

Case `slurm-on-finish-skipped-without-quorum`.
