# Slurm stop flag prevents drain of ending job

## Found by

Tester of Slurm.

## Symptom

The job has once got SIGUSR1 or `respare stop`, and the program has continued. Later a `--join` job whose nodes hold
more than M roles of a stripe reaches its time limit, while idle spares exist. No `--stop-signal`, and no fault.

Expected: its nodes are drained at the margin, and the status is 0. Got: no drain; Slurm kills them at the limit, and
the status is 3.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/slurm/src/lifetime.rs, TimeLimitWatcher::watch_time_limit returns as soon as `stop_request.is_logged`. For
`AdminRequest::Stop` that is `state.stop_requested`, which every SIGUSR1 sets and nothing clears, not even a take-over.

## Fix

`watch_time_limit` drains first. A logged request only suppresses a second one, and the watcher keeps waiting for a
spare that can replace its node. Relocations stay off after a request to stop; they only improve the placement.

## Cost

A program that is already writing its restart can be drained meanwhile, which repeats the work during the copy.

## Test

Case `slurm-stop-flag-prevents-drain-of-ending-job`.
