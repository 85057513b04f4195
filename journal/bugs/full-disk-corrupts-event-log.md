# Full disk corrupts event log

## Found by

Tester of operator's tools.

## Symptom

The disk of `--events` is full while a line crosses a block boundary, and is then freed.

Expected: one JSON object per line. Got: a partial record followed by the whole record on one line, so `jq` or
`json.loads` stops there. By the code, `respare report` skips the fragment.

Frequency: 4 of 4; control 0 of 1.

## Cause

`EventWriter::append_line` (cli/src/events.rs) keeps the whole backlog after `write_all` has written a part of it.

## Fix

The backlog loses the bytes that were written. A log that NFS clients share is truncated to its earlier length under its
lock. If several agents share a log on another file system, another's line can still follow a fragment.

## Cost

None.

## Test

The case `full-disk-corrupts-event-log`.
