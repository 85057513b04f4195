# On NFS 3, a publication made a held input stale

## Found by
Tester of NFS.

## Symptom
A rank that read an input after removing it got `ESTALE`.

## Cause
Another host unlinked the file, and a server of version 3 knows no open files.

## Fix
Workers report the published files that their ranks hold or map. The owner of a name links such a file into the staging directory
when it seals its removal, until no rank holds it.

Left: On NFS 3 the reads still fail, after a warning, if the removed input is another user's file that the job may not link.

## Cost
On NFS, each cut lists the descriptors of all ranks and can take one more exchange; not measured.

## Test
The case `nfs-publication-makes-held-input-stale`.
