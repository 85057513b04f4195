# A restart of the NFS server failed the job

## Found by
Tester of clients and connectors.

## Symptom
Every agent ended with `ENOENT` from the rename of a marker.

## Cause
The restarted server had lost its reply cache, and executed the request again.

## Fix
A rename counts as done if the target has the source's inode. Creations of unique names tolerate `EEXIST`, or repeat the
publication or the epoch. A lock is a link to a token, so its owner recognizes it.

That missed targets that several workers replace, such as the list of code files: the case failed once under load with `ENOENT` for that
list. Such a rename of a private temporary name now counts as done if that name is gone from its directory and the target exists.

## Cost
One cached lookup per rename on NFS; not measured.

## Test
The case `nfs-server-restart-repeats-request`.
