# On NFS, a restore reopened a name that another host had reused

## Found by
Tester of NFS.

## Symptom
After a failure, a descriptor read the next file of its name, or the restore failed.

## Cause
`/proc/PID/fd` misses other clients' renames and removals.

## Fix
A rename on NFS leaves a marker with the new name under the inode number. At a cut, the rank asks its agent for the current path
of each held or mapped working copy, and the agent reports that name as open. Saving the content in the image instead would miss
later writes.

## Cost
On NFS, a request per held working copy and cut, and a marker per rename; not measured.

## Test
The case `nfs-restore-reopens-name-changed-by-other-host`.
