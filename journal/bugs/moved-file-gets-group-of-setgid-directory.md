# Moved file gets group of setgid directory

## Found by

Tester of fixes.

## Symptom

The program creates a file and a directory in the launch directory, and renames them into a setgid directory of a
group of which the user is no member. No fault.

Expected: they keep the group 100, as in a plain run and on 4d09dfa5. Got: the group 3000, with status 0. The moved
directory also gets the setgid bit, and its files that group. The reverse also differs, as on 4d09dfa5: a file created
in the setgid directory and moved out in the same epoch gets the group 100.

Frequency: 4 of 4; control 0 of 2; 4d09dfa5 0 of 1.

## Cause

`keep_foreign_group` and `passes_foreign_group` (publisher/src/foreign_groups.rs) infer the group from the parent at the
publication, not from the parent at the creation.

## Fix

`publisher/src/group_sources.rs` follows the creations and renames in the epoch's journal back to the published entry or
directory from which each name has its group. A new entry keeps the group that it inherits at the publication only if that
source has the same group. This also covers a rewritten file of the default group in such a directory. The format of plans
is unchanged.

What remains:

- An entry that leaves the setgid directory gets the default group, as on 4d09dfa5: `renamed-file-loses-foreign-group`.
- In an epoch whose journal has overflowed, a renamed or recreated file gets the default group, as on 4d09dfa5. A moved
  directory still inherits the group there.
- An empty directory that is moved in from an unstaged directory of the same file system looks like a new one, and inherits.

## Cost

One more sort of the journal's events per epoch, and one or two `stat` calls per entry that inherits a foreign group. Counted,
not measured.

## Test

Case `moved-file-gets-group-of-setgid-directory`. Its second part compares groups and modes with a plain run.
