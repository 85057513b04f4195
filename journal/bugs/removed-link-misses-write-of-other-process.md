# A removed hard link missed another process's write

## Found by

The developer of `write-after-hard-link-removal-lost`, as its remainder.

## Symptom

One rank removed a hard link that another held open and then wrote. The other links missed that write.

## Cause

`can_hold_orphan` saw only the descriptors of the removing process, and each seal only those of the remover's node.

## Fix

Both also ask the kernel, with a lease, whether any process can write the working copy. The remover's worker publishes the orphan
for as long as one can.

A lease does not reveal a process on another host, and on NFS none at all. On a network file system the working copy therefore always becomes the
orphan, and the next seal publishes it. That seal sees the descriptors of its own node, and ends the job if a rank of another node still holds the file.

## Cost

One lease per removal of a written file with several links, and one per epoch while it is open; unmeasured.

## Test

Cases `removed-link-misses-write-of-other-process`, `link-removed-by-other-rank-keeps-later-writes` and
`nfs-removed-link-loses-other-hosts-write`.
