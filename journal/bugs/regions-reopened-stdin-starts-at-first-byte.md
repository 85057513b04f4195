# Regions reopened stdin starts at first byte

## Found by

Tester of clients.

## Symptom

With regions, and a stdin that has ended before the start, rank 0 or its wrapper opens /dev/stdin a second time.

Expected: it continues at the next byte, as under mpiexec. Got: the first byte again, with status 0.

Frequency: every run.

## Cause

Stdin is then a file. A pipe was tried, and refused programs that read /dev/stdin once; see
regions-refuse-input-from-dev-stdin.md.

## Fix

Stdin stays a file, which programs can rewind. An open of `/dev/stdin`, `/dev/fd/N` or `/proc/self/fd/N` that leads to it returns a duplicate
(`preload/staging/src/descriptors/stdin.rs`). The audit [accepts the position](regions-refuse-unclosed-dev-stdin.md) of
the first checkpoint call. A step's read is refused, where it used to get the first bytes.

Left: a static program, and `freopen` of `stdin` itself, still start at the first byte.

## Cost

A wrapper that has read `/dev/stdin` and passes stdin on has no image, as after any other read of it.

## Test

Case `regions-reopened-stdin-starts-at-first-byte`, also with a program's two opens, a restore, and a step's read.
