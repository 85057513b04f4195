# Unshared spare overwrites earlier jobs log

## Found by

Tester of the core.

## Symptom

Hosts without a shared file system, where stdout is a job's only output. Two successive jobs use one
`--output-directory` with `--continue`. Rank 0's host fails once in each, and the same spare replaces it.

Expected: the spare's `rank-0.log` has the 100 lines of each job. Got: both jobs succeed without a warning, and the
second overwrites lines 20 to 99 of the first in the only complete log. With a failure in the second job only, the
spare's log starts with 2,090 NUL bytes.

Frequency: 4 of 4; control 0 of 2.

## Cause

`create_first_record` (staging/src/timeline.rs) takes `log_start` from the log on the first worker's host, and the
record carries it to the spare. `write_rank_logs` (publisher/src/stdout_publisher.rs) seeks to that offset in the
spare's own log, which has another length. By reading, `detach_log` also truncates to it.

## Fix

Without a shared file system, a record's `log_start` is `HOST_LOG_START`. Each host then stores the length of its own
log in its staging directory before its first write, and uses that offset.

## Cost

One `readlink` per rank and epoch with text, without a shared file system.

## Test

Case `unshared-spare-overwrites-earlier-jobs-log`.
