# Slurm stdin copy is world readable

## Found by

Tester of outside interfaces and permissions.

## Symptom

`respare run --output-directory DIR -- ./model < input` in a Slurm job of several nodes, with umask 022. The input has
mode 600.

Expected: no other user can read it. Got: DIR/.respare/slurm/stdin-ID is a copy with mode 644 below directories with
mode 755, while the job runs. DIR/.respare/stdin has mode 600.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/stdin/spool.rs, copy_finished_stdin, uses File::create; run/slurm_launcher.rs creates .respare/slurm with
the umask.

## Fix

The copy is created with mode 600, and the directory of the spare jobs' script and logs with 700. `.respare/slurm` keeps
the umask's mode, since another member of the group may continue in that output directory; its other files have mode 600
or hold only node names.

## Cost

None.

## Test

Case `slurm-stdin-copy-is-world-readable`.
