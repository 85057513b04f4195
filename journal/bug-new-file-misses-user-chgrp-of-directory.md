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

Open. The finder proposes: In `stage_parent`, take over the group, the setgid bit and the default ACL of the published
directory if the program has not changed them. By the code, a rollback makes a new working copy, so the group also
depends on failures.

## Test

Case `new-file-misses-user-chgrp-of-directory`, which is expected to fail.
