# Another host hides a mapping's missed edit

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

Rank 0 reads a mapped file after the user's edit, and a rank on another host then opens that file. The job prints the old bytes,
with status 0.

## Cause

That open refreshes the working copy, and checks only the mappings of its own host.

## Fix

A refresh that overwrites bytes gets an id, and each host records the last one after which it had no mapping of that copy
(staging/src/remote_mappings.rs). A mapping on a host that lacks this record rolls the job back, at its end, at a call with the
file's path, or at the seal.

## Cost

Counted: one lookup per mapped file at a seal or an unmapping. After an edit, one scan of `/proc` per host, and one lookup per
call with that path. A new mapping through a descriptor that is older than another host's refresh costs a rollback.

## Test

Case `other-host-hides-missed-edit-of-mapping`, whose hosts are PID namespaces.
