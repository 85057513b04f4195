# Continue refuses input after chmod of output

## Found by

Tester of fixes.

## Symptom

The user edits a published file, runs a job, edits the input of that name with an editor, and then runs `chmod -R g+w`
on the output directory. `chgrp` and `cp -al` change the same time. Delivering the input by `mv` of an older file has
the same result without any chmod.

Expected: the job reads the input, as on 4d09dfa5: both modification times are intact and in order. Got: status 2, "a
copy or a restore has changed the times", although there was none. It fails safely, and the message has a remedy.

Frequency: 3 of 3; control 0 of 3.

## Cause

publisher/src/hidden_inputs.rs, is_input_newer: `is_later_by_both_times` needs the published file's st_ctime, and the
fingerprint is that of the job that wrote the file, not of the last one that read it.

## Fix

The file's `st_ctime` matters only if its modification time precedes the end of the job that wrote it, as that of a
backup does.

An input with an old modification time over an edited file still gives status 2, since that looks like [a copy after an
edit](continue-after-archive-copy-loses-edit.md).

## Cost

One lookup.

## Test

Case `continue-refuses-input-after-chmod-of-output`.
