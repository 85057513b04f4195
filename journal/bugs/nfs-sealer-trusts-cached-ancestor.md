# On NFS, a cached ancestor hid a new file

## Found by
Tester of clients and connectors.

## Symptom
A file below a directory that had taken the name of a renamed file was never published.

## Cause
A lookup revalidated only its last component, and the sealer's host still had the renamed file cached.

## Fix
A lookup first revalidates each ancestor that is cached as a file or a link.

## Cost
A cached `statx` per ancestor of each lookup on NFS, and a request per link among them; not measured.

## Test
The case `nfs-sealer-trusts-cached-ancestor`.
