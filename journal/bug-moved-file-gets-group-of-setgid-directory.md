# Moved file gets group of setgid directory

## Found by

Tester of fixes.

## Symptom

The program creates a file and a directory in the launch directory, and renames them into such a setgid directory. No
fault.

Expected: they keep the group 100, as in a plain run and on 4d09dfa5. Got: the group 3000, with status 0. The moved
directory also gets the setgid bit, and its files that group. The reverse also differs, as on 4d09dfa5: a file created
in the setgid directory and moved out in the same epoch gets the group 100.

Frequency: 4 of 4; control 0 of 2; 4d09dfa5 0 of 1.

## Cause

`keep_foreign_group` and `passes_foreign_group` (publisher/src/foreign_groups.rs) infer the group from the parent at the
publication, not from the parent at the creation.

## Fix

Open. The finder proposes: Record at the creation or copy-up that the working copy stands for a foreign group, and
inherit only then.

## Test

Case `moved-file-gets-group-of-setgid-directory`, which is expected to fail.
