# New file misses user chgrp of directory

## Found by

Tester of files.

## Symptom

After the job has written its first file in `output`, the user runs `chgrp PROJECT output; chmod g+s output`, to share
the results or to charge the project's quota. The program then creates another file there. There is no fault.

Expected: that file has the project's group, as under mpiexec. Got: it has the user's primary group, with status 0.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

A new file inherits from the directory's working copy, which `prepare_directory` (crates/node/staging/src/workspace.rs)
sets up once per generation. `refresh_directory_mode` (published_entries.rs) copies only the bits 0o077, and is not
called for a parent.

## Fix

Before a creation, the working copy of the parent takes over the mode, the group and the ACLs of its published twin, if
the mode or the group differs and the program has not changed them. A change of the default ACL alone, and one of the
launch directory itself, is still missed. See [the design](../outside-edits-design.md).

## Cost

Counted: two lookups per creation in a subdirectory.

## Test

Case `new-file-misses-user-chgrp-of-directory`.
