# A fenced rename removes a file that another user holds open

## Found by

The developer of [the first fix](../network-file-systems.md).

## Symptom

The publishing host is cut off as it renames over a file that another user holds open there. When it returns, its successor's
file is gone.

## Cause

The NFS client first gives an open target a hidden name, with a request that no work directory fences. `/proc` does not show
another user's descriptors.

## Fix

The hidden name starts with the inode number of the file that the client meant to hide. After a failed rename, the fenced publisher lists
the directory. Any other file under such a name is its successor's, which it links back unless the name exists again. A consumer's removal
leaves no such name, and no extra link is kept.

Left: [a holder that closes the file before the host returns](nfs-fenced-rename-removes-closed-file.md). The name is also absent for a few requests.

## Cost

One `lstat` per replaced file on NFS, and a listing after a failed rename.

## Test

The case `nfs-fenced-rename-removes-foreign-open-file`.
