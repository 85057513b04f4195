# A rank's restore writes through a new symbolic link

## Found by

The developer of [the parent bug's fix](bug-restore-follows-new-symbolic-link.md), as its remainder.

## Symptom

Another process replaces a temporary directory with a link while a rank restores its scratch files. The rank overwrites an input through it.

## Cause

`restore_entries` (kernel-state) checks the ancestors before `create_named` uses the path.

## Fix

Open, for lack of time. The agent's method does not carry over, since the preloaded library expands `/proc/self/fd/N` to a name. A version that opens each entry's
directory, checks the ancestors, and then uses `*at` calls was written and compiled, but never run. It changes every restore with scratch files, so it was left out.

## Test

Case `restore-writes-through-new-symbolic-link`, which is expected to fail. It needs fanotify's permission events.
