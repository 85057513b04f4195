# A rank's restore writes through a new symbolic link

## Found by

The developer of [the parent bug's fix](restore-follows-new-symbolic-link.md), as its remainder.

## Symptom

Another process replaces a temporary directory with a link while a rank restores its scratch files. The rank overwrites an input through it.

## Cause

`restore_entries` (kernel-state) checks the ancestors before `create_named` uses the path.

## Fix

A restore opens each entry's directory, checks the ancestors and that the path still leads there, and then uses `*at` calls (`entry_handle.rs`). A link that
it meets fails the restore with its name, as one from before the failure does. The agent's method does not carry over, since the preloaded library expands
`/proc/self/fd/N` to a name. It costs two opens and a check of the ancestors for each restored entry; not timed.

## Test

Case `restore-writes-through-new-symbolic-link`. It needs fanotify's permission events.
