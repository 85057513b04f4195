# `respare verify` undoes another process's write to a file that its run rewrites

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

A run updates a temporary or unprotected file in place, and another process writes it too. The restore copied the whole original
back, because the logs had only appends. 0ff85c6 restored nothing.

## Fix

Under `verify` the logs also have the offset and the bytes of each write through an `O_RDWR` descriptor. If each such byte of the file has a
logged or its original value, the restore reverts only those ranges and the run's appends. The store then keeps the earlier original too.

Left: both writes are still undone, and that version stays in the store, if

- the run truncates, maps, renames or copies into the file, opens it with `O_WRONLY` alone (the agent cannot tell that from `truncate`),
  or writes over 16 MiB per rank and epoch;
- the other process writes the same bytes, shortens the file, or both overwrites and lengthens it. An editor's insertion moves the run's
  bytes, so no offset finds them;
- the other write falls between the resumed cut and a rollback of the run (temporary-files.md).

Writes inside glibc and inline writes are recorded too (temporary-files.md).

## Cost

Under `verify`, a copy of the bytes of each such write, and one more copy of a file that both have written. Unmeasured.

## Test

Cases `verify-undoes-concurrent-overwrite` and `verify-keeps-foreign-overwrites`.
