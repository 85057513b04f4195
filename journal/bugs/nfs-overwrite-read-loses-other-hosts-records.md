# On NFS, hosts erased each other's records

## Found by
Tester of NFS.

## Symptom
Almost half of a file that two hosts wrote in disjoint records was zero, with status 0.

## Cause
The agent read the working copy through the page cache, to save overwritten bytes and at each seal. A Linux client extends a write
to the whole page if that is cached.

## Fix
On NFS the agent reads a working copy that a rank can write with `O_DIRECT`, and drops the pages after its own copies. Dropping
them after each read would race with the other ranks of the host.

## Cost
On NFS, the seal of an open file has no readahead; not measured.

## Test
The case `nfs-overwrite-read-loses-other-hosts-records`.
