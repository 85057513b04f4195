# `respare verify` undoes another process's concurrent write

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

A run opens a temporary or unprotected file for writing, and another process then writes it too. The restore after the
run removes both writes. The replaced version stays in `$TMPDIR/respare-originals-ID`, which `verify` names. 0ff85c6
restored nothing, so it kept both writes.

## Fix

The runs log their appends; see rollback-undoes-concurrent-cache-append.md. If a run has only appended, the restore removes just those
bytes. It also skips a file that the run has not changed, and each run takes a new copy at its first change, so an edit between two runs stays.

Left: if both write the file during one run, and either does more than append, both writes are still undone
(verify-undoes-concurrent-overwrite.md). Private copies for the runs were rejected, since every lookup in these directories would need the agent.

## Cost

One more copy per changed file and run; not measured.

## Test

Case `verify-undoes-concurrent-write`.
