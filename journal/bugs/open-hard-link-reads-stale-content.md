# An open hard link reads stale content, without an error

## Found by

Tester of the fixes.

## Symptom

Rank 0 creates `data` and links it to `link`. Rank 1 opens `link` for reading, rank 0 appends to `data`, and rank 1 reads, closes and
removes `link`. There is no fault, and no epoch in between.

Promise: a write while another name is open ends the job (docs/output.md, "Hard links that the job makes"). The prose of
docs/known-issues.md already admits this remainder, but its table has no case for it.

Expected: 10 bytes, or the refusal. Got: the 5 old bytes, and status 0.

Frequency: every run. The control, which opens the link after the write, passes. 4d09dfa5 and d707c607 have it too.

## Cause

`select_holder` (staging/src/copied_links/holders.rs) elects no holder because `link` is open, and leaves the refusal to the seal.
`release_member` (copied_links.rs) compares a removed name only if that name itself was written, so the seal finds no second name.
It could compare a removed member that has been open with the group's written members, as `check_open` does.

## Fix

Open. An attempt marked the members that were open together with a writer, and compared a marked member at its removal. It passed this case, but
[ended a job whose reader had closed the link before the write](closed-reader-of-link-ends-job.md), and was undone: the agent sees no close.
Giving the reader's inode to the written name is the kind of redirection that [was undone too](write-to-own-hard-link-ends-job.md).

## Test

Case `open-hard-link-reads-stale-content`, which is expected to fail.
