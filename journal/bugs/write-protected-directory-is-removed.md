# Write protected directory is removed

## Found by

Tester of the clients.

## Symptom

The user protects a published restart or result directory with `chmod -R a-w restart`. The program, unprivileged, later
runs its rotation, `rm -rf restart`. No fault. It needs a directory that the job has created or written to, or the
launch directory.

Expected: EACCES, and the restart stays, as under mpiexec. Got: status 0, no warning, and the restart is deleted. The
program's `stat` shows 755, and it can create files there. The reverse fails too: after the program's `chmod 555 d` is
published and the user runs `chmod 755 d`, the program still gets EACCES, and `d` ends with mode 555.

Frequency: 3 of 3; control 0 of 1.

## Cause

`refresh_directory_mode` (staging/src/published_entries.rs) copies only `NON_OWNER_BITS` from the published directory,
and the publisher adds the owner's permissions to a directory that it changes.

## Fix

The job publishes all of the owner's permissions until its end, so any that the published directory lacks are the user's
change. `refresh_owner_permissions` records them as for a directory that was read-only before the job, and each
creation, removal and rename refreshes its parent.

The reverse remains: the user's `chmod u+w` of a directory that the program has made read-only changes nothing on the
disk, so it cannot be seen.

## Cost

Counted: three lookups per removal and rename, and one more per creation.

## Test

Case `write-protected-directory-is-removed`.
