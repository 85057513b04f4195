# On NFS, a lookup removed another host's file

## Found by
Tester of NFS.

## Symptom
A file was gone just after its rename, while another host polled its name.

## Cause
To clear a cached absence, the agent tried to create a link there, and unlinked the name if that succeeded.

## Fix
The probe runs only if the name is listed and not found while its directory keeps its time. It uses `mkdir` and `rmdir`, which
cannot remove a file. No call was found that clears the cache and can never succeed.

Left: If another host removes the name within one round trip of the probe, an empty directory has it for a moment, and a call on
it can fail.

## Cost
Two more attribute requests for a name that is listed and not found.

## Test
The case `nfs-lookup-probe-removes-other-hosts-file`.
