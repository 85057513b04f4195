# A fenced rename removes a file that another user has held open

## Found by

The developer of [the fix for a file that stays open](nfs-fenced-rename-removes-foreign-open-file.md).

## Symptom

As there, but the holder closes the file while the host is cut off. The successor's file is gone.

## Cause

The client removes the hidden name as soon as the rename returns, before the publisher can link it back.

## Fix

Open. That fix was built, and fails this variant. A descriptor of the publisher's own would keep the hidden name, but would make the client hide every
target, so that no replacement is atomic.

## Cost

None.

## Test

The case `nfs-fenced-rename-removes-closed-file`, which is expected to fail.
