# Output directory exposes private subdirectory

## Found by

Tester of outside interfaces and permissions.

## Symptom

with --output-directory, the program writes a file, and appends to an input, in an existing subdirectory of the launch
directory that has mode 700.

Expected: other users cannot read those files, as under mpiexec. Got: DIR/private is created with mode 755, so they read
the result and the whole earlier content of the input.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/change_writer.rs, make_directory. For an ancestor that the program has not changed it has no
attributes, and creates the directory with the umask.

## Fix

Open. The finder proposes: give such a directory the mode and the group of the input directory that it stands for.

## Test

Case `output-directory-exposes-private-subdirectory`, which is expected to fail.
