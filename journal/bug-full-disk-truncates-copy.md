# A full disk truncated a copy without a rollback

## Found by

A tester.

## Symptom and cause

A program that ignored `ENOSPC` from `copy_file_range`, as a script can ignore that of `cp`, ended with status 0 and half of its file. Only
`write` and its logged variants reported the error to the agent.

## Fix

`copy_file_range`, `sendfile`, `pwritev2` and writes by number report `ENOSPC` and `EDQUOT`. Other errors of a copy can be those of its source.

Left: `fallocate`, whose caller can be probing for space, and `mkdir` and `symlink`. The program gets the error, as under `mpiexec`.

## Cost

None without an error.

## Test

Case `full-disk-truncates-copy`.
