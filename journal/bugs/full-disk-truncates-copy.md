# A full disk truncated a copy without a rollback

## Found by

A tester.

## Symptom and cause

A program that ignored `ENOSPC` from `copy_file_range`, as a script can ignore that of `cp`, ended with status 0 and half of its file. Only
`write` and its logged variants reported the error to the agent.

## Fix

`copy_file_range`, `sendfile`, `pwritev2` and writes by number report `ENOSPC` and `EDQUOT`. Other errors of a copy can be those of its source.

So do `mkdir` and `symlink`. `fallocate` and `posix_fallocate` report only a disk without a free block, since their caller can be probing for
space. The case does not cover these four. With a disk that was full for 0.4 s, 15 to 17 of 240 entries were wrong before, and none after.

## Cost

None without an error.

## Test

Case `full-disk-truncates-copy`.
