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

Open. One attempt was undone. The publisher recorded, by name, the inode of a directory that a rank had entered before
its publication. If a call started in a working copy of that name, and the name had another inode, the agent searched
for the recorded one and started the call there, or stopped the job.

That passed the case, but a name does not say which of its directories a process is in. A later `fchdir` went to the
archived directory and overwrote its result, and a program that creates and removes one directory in each cycle ended
without any change by the user. The record must belong to one creation of the directory, and so must each process's
working directory. The cases `fchdir-enters-renamed-former-working-directory`,
`find-in-recreated-working-directory-ends-job` and `recreated-working-directory-ends-job-during-publication` show those
errors.

## Test

Case `working-directory-misses-user-rename`, which is expected to fail.
