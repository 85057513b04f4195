# Slurm sigterm discards stdout behind tee

## Found by

Tester of the operator's tools.

## Symptom

The batch script has `respare run ... | tee log` (any filter), and the job gets `scancel` or reaches its time limit. No
fault. Slurm's SIGTERM ends `tee` at once, and respare prints the stdout of the whole last checkpoint interval only
afterwards.

Expected: The 200 lines that the ranks printed and flushed BEFORE the signal are in `log`, as with `srun ... | tee log`,
or else the ranks' logs are kept and named. Got: they are in no file. The files of that interval are published, the
message is "job finished: succeeded", nothing warns, and the job directory with `stdout/rank-N.log` is removed. In
production that is up to one interval (minutes) of stdout in every job that ends at its time limit.

Frequency: 3 of 3; control (`> log`) 0 of 1. 4d09dfa5 has it too. Also seen at the end of a campaign of five take-overs
with `| cat`. It needs a site that signals every process of the batch step: `proctrack/linuxproc` or `pgid`. With the
default of `proctrack/cgroup` in 22.05 (run in a guest), `tee` survives and all lines arrive. `srun | tee` keeps all 200
lines on the same cluster..

## Cause

tools/cli/src/run/printer.rs, print_stdout takes EPIPE for "the reader has seen enough, as `head` has" and returns
Ok(false). In run/mod.rs, `is_directory_needed` tests only `stdout_result.is_err()`, so remove_job_directory deletes the
only copy. The take-over path keeps the logs in the same situation (`undelivered-L`).

## Fix

The job directory is removed only if all of stdout was delivered. Otherwise it stays, and a message names the ranks'
logs. The text cannot reach `tee`: it may not be printed before its epoch is saved, and `tee` has exited by then.

Keeping the logs only after a termination signal was rejected: a reader can also die of a full disk or of its own
signal.

## Cost

`respare run ... | head` leaves a job directory with the logs, if the reader exits before the last write.

## Test

Case `slurm-sigterm-discards-stdout-behind-tee`.
