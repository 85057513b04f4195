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

A restore and a rollback create each missing directory with mode 700 (`create_private_directories`). One that the job has changed
then gets its saved mode.

## Cost

A public directory that the job has not changed is private on a host that lacked it.

## Test

Case `restore-recreates-private-temporary-directory-world-readable`.
