# Restarted log loses ACL

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

A log has the ACL `u::rw,u:1002:rw,g::-,o::-`. The program appends to it, and the user empties it between the checkpoint and its publication,
as `copytruncate` does. docs/output.md promises that files keep their ACLs.

Got: the log has no ACL and mode 660, so its whole group can read and write it, and the named user cannot. Every time. The control leaves the
log alone and passes. A regression of 7ad1d820: the build before it and 4d09dfa5 end the job and keep the ACL.

## Cause

`apply_to_removed_log` in `crates/node/publisher/src/replay_writer/removed_logs.rs` turns the `Patch` into a `Replace` with the old mode, whose group
bits are the ACL's mask. That change apparently has no extended attributes, since a patch needs none. A removed log takes the same path.

## Fix

An emptied log gives the new version its extended attributes. A removed one has taken them with it, so its successor inherits those of its directory,
and the umask limits its mode, as that of a new file. The case covers only the first.

## Cost

None.

## Test

Case `restarted-log-loses-acl`.
