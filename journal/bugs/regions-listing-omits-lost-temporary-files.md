# Regions listing omits lost temporary files

## Found by

Tester of wrappers and APIs.

## Symptom

with regions, a wrapper runs the model in a node-local `$TMPDIR` and copies that directory back afterwards. Rank 0
writes a new history file every 20 steps and never reads one, so the model meets the conditions of docs/integration.md.
Its node dies after the last but one file.

Expected: all 5 files, or the stop that the job has without a failure (status 2, "reads the temporary file ..., which an
earlier step wrote"; it comes only after the whole run). Got: status 0 and no warning, with only the last file.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`staging/src/step_files.rs` `check_call` refuses only an `open` or rename of an earlier step's path. On the spare those
files do not exist, so `cp -r`, `tar` or a glob never opens them. The saved `labels` are checksums, and nothing compares
them with the new host's directories.

## Fix

An epoch saves the paths of those files. After the repeated initialization, the agent creates a placeholder for each missing one
(`step_files/placeholders.rs`). A copy of the directory then opens it, and gets the same stop as without the failure. Refusing the listing was rejected,
since it would also stop a wrapper's `rm -r`. No right result is possible, because no snapshot has the content.

Left: more than 4,096 such files per worker, and those in a directory from `mktemp -d` of a wrapper that starts again.

## Cost

Counted: one `lstat` and one path in the output record per such file and epoch.

## Test

Case `regions-listing-omits-lost-temporary-files`.
