# A restarted log ignores the default ACL

## Found by

Tester of the late fixes of files.

## Symptom

The launch directory has a default ACL for a colleague, and the umask is 077. The user compresses a log between a checkpoint and its publication.
Expected: the ACL of any new file there, with `mask::rw-`. Got: `mask::---`, so neither the colleague nor the group can read it. 3 of 3. The control
leaves the log alone and passes. The build before 7ad1d820 and 4d09dfa5 end the job instead, so this is a remainder of e2424e0a, and no reason to undo it.

## Cause

`apply_to_removed_log` in `crates/node/publisher/src/replay_writer/removed_logs.rs` applies the umask, which the kernel ignores under a default ACL.

## Fix

Open.

## Test

Case `restarted-log-ignores-default-acl`.
