# User chmod of read only directory is missed

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program makes a directory read-only, and you run `chmod u+w` on it. The program still gets `EACCES`.

## Cause

The job publishes all of the owner's permissions until its end, so that call changes no mode.

## Fix

Open. One attempt was built, run and undone. The publisher took the write permission away at the end of the epoch, and said so in
the directory's marker, which it changed before adding the permission again. The program's write then succeeded, and 11 nearby
cases passed, but the job's end made the directory read-only again; by reading, `remove_program_time` rewrites the marker.

That part can be repaired. The attempt was undone since every program that protects a directory would depend on it: by reading,
`stage_parent` would refuse a repeated initialization that writes there, because it takes a published directory without that
permission for another process's protection.

## Cost

None.

## Test

Case `user-chmod-of-read-only-directory-is-missed`, which is expected to fail.
