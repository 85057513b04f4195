# A static tool's watch missed an unpublished file

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

`inotify_add_watch` and `name_to_handle_at` gave `ENOENT` for a file that the job had created.

## Cause

The tracer did not list these calls.

## Fix

It replaces their paths too.

Left: such a tool sees the kernel's inode numbers.

## Cost

None.

## Test

Case `static-tool-watch-misses-unpublished-file`.
