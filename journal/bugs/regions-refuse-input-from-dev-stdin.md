# Regions refuse input from dev stdin

## Found by

Tester of fixes.

## Symptom

Under regions, rank 0 or its wrapper opens /dev/stdin, reads it to its end and closes it, before the first checkpoint
call. Descriptor 0 is never read.

Expected: status 0, as on 4d09dfa5, where both forms also recover from a kill. Got: status 2, "rank 0 has a position in
stdin". It also works now if the program closes descriptor 0.

Frequency: 3 of 3; control 0 of 3.

## Cause

stdin is now a pipe, so a read through /dev/stdin moves the position of descriptor 0, and regions/audit.rs refuses any
position above 0. "Upgrading" mentions only programs that rewind.

## Fix

A job that is known to use regions gets a file again. Accepting an exhausted pipe was rejected: a buffer of stdio can
still hold records that later steps read, and a restore would give them the first ones.

## Cost

[A second open](regions-reopened-stdin-starts-at-first-byte.md) there needed its own fix. A
wrapper of a Rust or static program that reads `/dev/stdin` needs `--snapshot regions`.

## Test

Case `regions-refuse-input-from-dev-stdin`.
