# Flipped frame length hangs job

## Found by

Tester of the core.

## Symptom

One bit flips in transit, past TCP's checksum, in the length of a frame on the exchange connection between two workers.
The promise campaign with random flips met it in seed 6115.

Expected: a rollback and further epochs, as after a flip in the frame's body. Got: the ranks stop at their next file
call for good (400 s observed, at `--failure-timeout 1s --unrecoverable-timeout 20s`). Epochs miss their deadline until
one stays open. No node is fenced, and `status` shows a running, protected job.

Frequency: 5 of 5; control 0 of 3.

## Cause

The checksum of `read_frame` (net/src/frame.rs) does not cover the length, so the reader waits for 64 KiB that never
come. `Exchange::allgather` has no timeout, a worker that has contributed to a seal stays frozen after the abort
(staging/src/rounds.rs), and the link probes use other connections.

## Fix

The complement of the length follows it.

## Cost

4 bytes per frame, and a new protocol version.

## Test

Case `flipped-frame-length-hangs-job`. The offset by which it finds a frame has moved by those 4 bytes.
