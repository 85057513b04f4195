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

Each handle that a `chdir` or an `open` returns is recorded by the kernel's inode (`staging/src/held_directories.rs`), with
the identity of that creation of the directory and its published inode. The publisher records the inode of each directory
that it creates, before its rename (`publisher/src/directory_inodes.rs`). If a call starts at a handle whose name has another
inode, the agent searches for the recorded one, and starts the call there. A later `open` of the old name gets a new view.
See [held-directory-misses-user-rename.md](held-directory-misses-user-rename.md) for restores and unsealed changes.

If the search finds nothing within 2 s, calls use the old name, as before. `ENOENT` was rejected: another job's publication
can replace an empty directory of the same name, and both jobs must continue.

An earlier attempt was undone. The publisher recorded, by name, the inode of a directory that a rank had entered before
its publication. If a call started in a working copy of that name, and the name had another inode, the agent searched
for the recorded one and started the call there, or stopped the job.

That passed the case, but a name does not say which of its directories a process is in. A later `fchdir` went to the
archived directory and overwrote its result, and a program that creates and removes one directory in each cycle ended
without any change by the user. The record must belong to one creation of the directory, and so must each process's
working directory. The cases `fchdir-enters-renamed-former-working-directory`,
`find-in-recreated-working-directory-ends-job` and `recreated-working-directory-ends-job-during-publication` show those
errors.

## Cost

Counted: one marker per new directory, about six lookups per `chdir` or `open` of a directory, and two per call that starts
in another directory than the launch directory. A search delays the worker's calls by up to 2 s, once per removed directory
that is still used.

## Test

Case `working-directory-misses-user-rename`.
