# Reopened stdin starts at first byte

## Found by

Tester of clients.

## Symptom

Rank 0 or its wrapper opens /dev/stdin after some of stdin has been read, as in `read header; ./model /dev/stdin`, `cat
/dev/stdin` after the program, or one open per record. (a) Stdin is a file or a pipe that ends within 50 ms; no fault.
(b) Stdin is a slower pipe, and any worker is killed after it has ended.

Expected: each open continues at the next byte, as under mpiexec, whose stdin is always a pipe (sum=5050). Got status 0
with (a) sum=100 and (b) sum=1325, although (b) without the kill gives 5050.

Frequency: 4 of 4; control 0 of 2.

## Cause

`create_configurator` (tools/cli/src/stdin/mod.rs) gives rank 0 the spool's regular file once `Spool::is_final`, and an
open of /proc/self/fd/0 makes a new description at offset 0. The kind can also change from a pipe to a file between
generations, which changes anything else that seeks on stdin, such as `head -n1` or glibc's exit before a wrapper's next
reader.

## Fix

With images, rank 0 always gets a pipe, as under `mpiexec`. Turning an open of `/dev/stdin` into a duplicate would have
missed static tools, and left the change of kind at a restore.

The first fix also gave regions a pipe, which [stopped working programs](regions-refuse-input-from-dev-stdin.md). So
[the bug stays open there](regions-reopened-stdin-starts-at-first-byte.md).

## Cost

A program can no longer seek on stdin. On a loaded host, 169 MB of stdin took 3.0 s, which is
12 times as long as from a file; `mpiexec` took 1.9 s.

## Test

Case `reopened-stdin-starts-at-first-byte`.
