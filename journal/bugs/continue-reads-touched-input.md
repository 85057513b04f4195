# `--continue` reads an input that was only touched

## Found by

A tester of the operator's tools.

## Symptom

After `touch restart` in the launch directory, the next job of a chain with `--output-directory` starts from that first restart,
and overwrites the published one.

## Cause

An input with a new modification time counts as delivered again.

## Fix

`--continue` now decides by content, and stops where that does not tell:

| The input has | Before | Now |
|---|---|---|
| its recorded content, with a new time | It won. | The job stops, unless the published file is equal or was written later. |
| new content, and the published file is edited | The later time won, or the job stopped after some copies. | The job stops, unless they are equal. |
| new content, and is older than the first job | It won if a record showed a replaced directory. | It wins. |

After `touch restart` and after `cp first restart`, the file has the same inode, birth time and content, and equal new modification and change
times. Letting the published file win would silently ignore the `cp`, which the manual of every release defines as a change. A new inode number
was rejected as evidence: ext4 reuses it after `rm`, so one script would stop only sometimes.

Three uses of times stay, since without each a chain that works today would lose results or stop:

- An input that was changed during a job, before that job's last write of the name, must not win.
- Without a record, an input from before the first job must not win, since a purge can remove the record.
- Files that the user or release 0.3.0 has put into the directory have neither a record nor a fingerprint.

The first two also keep the records of replaced directories.

## Cost

A script that copies one template onto an input before each job, whose program rewrites that file, must now remove the published file too.
So must a user who edits the published file and later the input.

## Test

Case `continue-reads-touched-input`. `continue-keeps-output-after-earlier-input-change` covers the first two uses of times.
