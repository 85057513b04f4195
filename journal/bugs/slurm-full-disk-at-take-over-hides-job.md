# Slurm full disk at take over hides job

## Found by

Tester of operator's tools.

## Symptom

The disk is full for a few seconds around the switch of a take-over, and the job writes nothing else then, so it records
no outage.

Expected: once space is free, `status` and `stop` reach the job. Got: "no agent answers ... Connection refused", also
after a later epoch, while the job runs and succeeds. By the code, `--join`, requested spares and the next `--take-over`
read the same file, so a campaign ends at this job's time limit.

Frequency: 4 of 4; control 0 of 1.

## Cause

agent/src/incarnation.rs sets `recorded_addresses` before `write_addresses` has succeeded, and repeats it only after a
recorded outage or a change of voters. The file keeps the first launch's voters, which have all left. `record_launch`
(cli/src/agent/reporter.rs) likewise writes `launcher-JOB-1` and `owner-JOB-1` once.

## Fix

The leader repeats the write of the addresses until it succeeds, or they change. The records of the launcher and the
owner are still written once.

## Cost

None.

## Test

The case `slurm-full-disk-at-take-over-hides-job`.
