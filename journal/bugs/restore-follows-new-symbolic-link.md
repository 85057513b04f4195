# A restore follows a new symbolic link

## Found by

The list of known issues; reproduced by a developer.

## Symptom

Another process replaces a temporary directory with a link during a restore, which then removes an input through it.

## Cause

The check of the ancestors and the change are separate calls on the path.

## Fix

The agent opens each entry's directory before the check, and makes the change through that descriptor (`undo_log/parent_handle.rs`). The path still
passes the link that fences a paused agent. Cost, counted: an `open` and two `stat` calls per entry at a restore.
Left: [the ranks' part of a restore](restore-writes-through-new-symbolic-link.md), a directory that is absent at the check, and rollbacks in place.

## Test

Case `restore-follows-new-symbolic-link`.
