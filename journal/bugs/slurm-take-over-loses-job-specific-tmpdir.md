# Slurm take over loses job specific tmpdir

## Found by

Tester of Slurm.

## Symptom

The site gives each Slurm job its own `TMPDIR` on the local disks (Prolog and TaskProlog). A rank has a scratch file
there, and a second job runs `--take-over`. No fault.

Expected: status 0. Got: the switch succeeds and the first job is cancelled; then every new node fails with "cannot
restore the scratch file /mnt/job-1/scratch.0: Permission denied", and the status is 2. With a world-writable parent the
error is ENOENT. A rank that only creates its next temporary file after the switch gets ENOENT itself.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

An image keeps the first job's `TMPDIR` and paths (rank/kernel-state, descriptors/temporary.rs), while a joining agent
keeps its own (tools/cli/src/agent/joining.rs, HOST_VARIABLES; node/staging/src/location.rs, UnstagedDirectories::new).
Nothing creates or maps the first directory, and nothing compares the two before the switch.

## Fix

See [take-over-repeats-appends-in-first-tmpdir](take-over-repeats-appends-in-first-tmpdir.md).

## Cost

As there.

## Test

Case `slurm-take-over-loses-job-specific-tmpdir`, in which users may create directories on the local disks. Its first
form had mode 755, where no take-over is possible without a translation of paths. That is now
`slurm-take-over-switches-without-its-tmpdir`, which requires the warning, a refusal before the switch, and a first job
that completes.
