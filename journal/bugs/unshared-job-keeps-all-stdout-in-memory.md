# Unshared job keeps all stdout in memory

## Found by

Tester of the core.

## Symptom

Hosts without a shared file system, where stdout is a job's only output. Rank 0 prints 48 MiB in 24 steps, and each step
is published before the next. There is no fault.

Expected: constant memory, as with a shared directory (55 MiB). Got: the worker's agent grows to 316 MiB and the parity
node's to 112 MiB, at `--node-memory 100M`, without a warning. With 200 MB of stdout and `--node-memory 64M` they
reached 1,275 and 392 MB, while `max_shard_bytes` stayed at 1.2 MB. A long job thus ends in the OOM killer; that end was
not run.

Frequency: 4 of 4; control 0 of 3.

## Cause

`note_published` (staging/src/timeline.rs) drops published batches only with a shared file system. Otherwise every
record holds all stdout since the start, each seal serializes it again, and `add_record` decodes another copy. budget.rs
does not count the record.

## Fix

Open. The finder proposes: Drop forwarded batches there too, so that a spare's log starts at its resumed epoch, and say
so in O40. Or keep the old text once, in an unchanged part of the shard, count it in the budget, and document the cost.

Not attempted, since two promises conflict. Without a shared file system, a spare can write a complete
`stdout/rank-N.log` only if the shard holds all earlier text, so bounded memory needs a weaker promise for that log.
Keeping the text once would lower the factor, but not bound the growth.

## Test

Case `unshared-job-keeps-all-stdout-in-memory`, which is expected to fail.
