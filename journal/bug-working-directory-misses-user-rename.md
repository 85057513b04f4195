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

Open. The finder proposes: Record the published inode of a held directory. If its name no longer leads there, follow it
through a descriptor that the agent holds, or end the job before anything is published.

## Test

Case `working-directory-misses-user-rename`, which is expected to fail.
