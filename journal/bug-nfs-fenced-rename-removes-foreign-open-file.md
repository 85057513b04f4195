# A fenced rename removes a file that another user holds open

## Found by

The developer of [the first fix](bug-nfs-fenced-rename-removes-open-file.md).

## Symptom

The publishing host is cut off as it renames over a file that another user holds open there. When it returns, its successor's
file is gone.

## Cause

The NFS client first gives an open target a hidden name, with a request that no work directory fences. `/proc` does not show
another user's descriptors.

## Fix

Open. Two options were rejected by argument. Moving every target aside would leave each pointer absent for a moment. A successor
that restores a missing name cannot tell this removal from a consumer's, and its extra hard link would make `gzip` refuse the
file.

## Cost

None.

## Test

The case `nfs-fenced-rename-removes-foreign-open-file`, which is expected to fail.
