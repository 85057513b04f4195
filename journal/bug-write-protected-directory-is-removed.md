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

Open. The finder proposes: Record the owner's bits that the job has last published, and take over any others, also for
the parent of a removal or creation. Let the publisher add permissions only if the program's call had them.

## Test

Case `write-protected-directory-is-removed`, which is expected to fail.
