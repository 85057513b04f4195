# On NFS, a seal made hosts erase each other's records

## Found by
Tester of clients and connectors.

## Symptom
Bytes of a file that two hosts extended in turns were wrong.

## Cause
The sealer left the file's last page cached under a rank's descriptor.

## Fix
That of `nfs-overwrite-read-loses-other-hosts-records.md`.

## Cost
See there.

## Test
The case `nfs-cut-read-loses-other-hosts-records`.
