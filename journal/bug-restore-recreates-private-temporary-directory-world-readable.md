# Restore recreates private temporary directory world readable

## Found by

Tester of outside interfaces and permissions.

## Symptom

the job script creates /var/tmp/private with mode 700 on its nodes, and a rank writes a scratch file there. Its node is
killed, and it is restored on a spare from --spares-on-demand, which runs none of the script.

Expected: that directory has mode 700 on the spare too. Got: mode 755, and another user reads the rank's scratch file.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

rank/kernel-state/src/descriptors/scratch/restore.rs, create_parent, uses create_dir_all; an image has no entry for a
directory that the job has not created (inferred).

## Fix

Open. The finder proposes: save the modes of the ancestors below the temporary root, or create missing ones with mode
700. The same call is in descriptors/directory.rs, descriptors/temporary.rs (replace_with_directory), mpi_inputs.rs and
staging's undo_log.rs. None checks who owns an existing directory on the new host.

## Test

Case `restore-recreates-private-temporary-directory-world-readable`, which is expected to fail.
