# A wrapper's removal of a large temporary file is not undone (open)

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The repeated wrapper does not find the file, and can take another branch with status 0. The undo log keeps at most 256 MiB, and
an eighth of the free space, of what a script removes or truncates.

## Fix

Open. Keeping every such file was tried, and failed jobs without any fault: see wrapper-undo-copy-fills-temporary-directory.md.
A hard link holds the same space. A refusal at the restore would end the common script that only clears an earlier job's files.

## Test

Case `large-temporary-removal-not-undone`, which is expected to fail.
