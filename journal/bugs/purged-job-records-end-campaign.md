# Purged job records end campaign

## Found by

Tester of the operator's tools.

## Symptom

A purge by age, as sites run on scratch file systems, removes the files of `.respare/NAME/.respare` that were written only at the job's start:
`job`, `secret`, `addresses`, `lock-JOB` and `launcher-JOB-0`. A campaign of take-overs keeps one job directory for weeks, while its
results stay fresh. The manual says nothing about purges.

Promise: K11, one run passes through any number of jobs; K10, 69 means that no job runs; K12.

Expected: the job writes these records again, or at least warns. Got: it runs on without a message, and still recovers from a node failure.
But `status` says that no job runs, and `--take-over` exits with 69, so the manual's script cancels its successor and the run dies at the time
limit. If the program ends first, the status is 0 and `--on-finish` is skipped without any message.

Frequency: 2 of 2 on one host, and under Slurm 1 of 1 for the take-over and 4 of 4 for `--on-finish`; control 0 of 1. 4d09dfa5 has it too.

## Cause

Nothing refreshes or recreates these records: publisher/src/claim.rs (`write_claim`), liveness.rs (`JobLock`), and cli/src/agent/reporter.rs
(`report_claim`). `claim_finish_command` (cli/src/finish_command.rs) takes a missing secret for a removed job directory. `launch`, `outside`, `slurm/owner-*` and
`code/` in the staging directory are as old.

## Fix

In part. Each hour one agent sets the access time, and with it the change time, of the job's records (publisher/src/record_refresh.rs). Cost: a thread, and one
`stat` per agent every 10 s.

Open: a purge that looks only at modification times. That of a claim orders the job against the files' times, and its stored value reveals a copy, so it must stay.
The records of removed inputs are not refreshed.

## Test

Cases `access-time-purge-ends-campaign`, and `purged-job-records-end-campaign`, which is expected to fail.
