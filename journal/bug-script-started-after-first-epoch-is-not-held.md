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

Open. The finder proposes: add the code files of later epochs to the list, or put a member's open script into its image.
By reading, the same holds for a helper executable, and for a library that the rank loads later.

## Test

Case `script-started-after-first-epoch-is-not-held`, which is expected to fail.
