# The program missed the user's changes of links and directories

## Found by
Tester of files.

## Symptom
It read the old target of a retargeted link, and still saw a moved directory. Modes were reverted.

## Cause
Only regular files were refreshed.

## Fix
A lookup compares a staged link or directory with its published twin, and evicts it if that has changed. A directory with
unpublished changes stays. Evicting every published directory was rejected, since it can be the current directory of a rank. For
the modes, see `publication-reverts-user-chmod.md`.

## Cost
One more lookup per staged directory or link in a path; not measured.

## Test
The case `outside-chmod-and-link-edit-ignored`.
