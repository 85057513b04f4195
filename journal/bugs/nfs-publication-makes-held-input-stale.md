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

The job may not link another user's file. The publisher then renames that file into the staging directory.

## Cost
On NFS, each cut lists the descriptors of all ranks and can take one more exchange; not measured. If the program
replaces such a file of another user, its name is absent between two renames.

## Test
The cases `nfs-publication-makes-held-input-stale` and `nfs-publication-makes-foreign-input-stale`.
