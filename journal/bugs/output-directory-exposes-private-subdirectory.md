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

The publisher gives a new twin the group, ACL and mode of its input directory, unless everybody can list and enter that
(`publisher/src/input_permissions.rs`). It finds the launch directory in the launch record, so the next command does the same
after a kill.

Copying the attributes of every input directory was rejected: a twin of mode 755 in a group's output directory would keep the
other members from continuing the job.

## Cost

A read of the launch record and one `lstat` per new twin. Counted.

## Test

Case `output-directory-exposes-private-subdirectory`.
