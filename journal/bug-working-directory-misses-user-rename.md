# Working directory misses user rename

## Found by

Tester of the clients.

## Symptom

A rank or its wrapper creates a directory and changes into it (`mkdir -p exp; cd exp; ./model`). When all is published,
the user runs `mv exp exp.1`, and in the case prepares another experiment as `exp`. No fault.

Expected: the program stays in `exp.1`, as under mpiexec. Got: status 0, no warning. It reads the other experiment's
input and overwrites its result. Without a new `exp`, the job recreates `exp`, does not find its own earlier files
(ENOENT), and its output is split. A descriptor of any staged directory (`openat`) behaves alike. A working directory
that existed before the job follows the rename, but a kill before the next epoch restores it by its old name: status 2
if that is absent, and the same overwrite if it exists (both seen).

Frequency: 3 of 3; control 0 of 1.

## Cause

such a handle refers to a view or a staged directory, which is resolved by name; `directory_handles.rs` follows only the
job's own renames. A restore also returns by name, without the directory's identity.

## Fix

The publisher records the inode of a directory that a rank has entered before its publication. If a call starts in that
working copy and the name has another inode or none, the agent searches the neighbors and then the launch directory for
2 s, and starts the call there (staging/src/moved_working_directories.rs). If it finds nothing and another directory has
the name, the job stops.

A descriptor that the agent holds was rejected: it could open one only some time after the publication, and the user can
be faster.

Unpublished changes, directory descriptors and a restore to an epoch from before the rename still use the old name.

## Cost

Counted: one lookup per new directory at its publication, and two per call from such a working directory.

## Test

Case `working-directory-misses-user-rename`.
