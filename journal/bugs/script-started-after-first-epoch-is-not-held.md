# Script started after first epoch is not held

## Found by

Tester of wrappers and APIs.

## Symptom

a wrapper starts a helper script, such as an archiver, after the first epoch. An epoch saves it. The user edits that
script with `sed -i`, which a running shell does not notice, and a node dies before the next epoch.

Expected: the helper continues with its first version, as one that started with the wrapper does. Got: each node that
tries the restore is fenced, and the job ends with status 2: "cannot restore descriptor 13: archive.sh: this input had
88 bytes ... at the checkpoint".

Frequency on 4d09dfa5: 4 of 4; control 0 of 2.

## Cause

`staging/src/code_files.rs` `save_list` ends the recording at the first seal, so `redirect_edited_script`
(kernel-state/src/descriptors/file.rs) finds no held version. docs/known-issues.md excepts only a change before the
first epoch.

## Fix

The image holds each script of up to 1 MiB that only members have open (`kernel-state/src/descriptors/script.rs`). If the file has changed, the restore
opens a memfd with that content. Adding later files to the agents' lists was rejected: every agent would list the staging directory after every epoch.

Left: an executable or library that is first used after the first epoch, and replaced between an epoch and its restore.

## Cost

Counted: one read per open input of a member and cut. An image grows by its open scripts.

## Test

Case `script-started-after-first-epoch-is-not-held`.
