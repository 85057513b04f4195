# Rust stdin from slow pipe ends job

## Found by

Tester of clients.

## Symptom

`producer | respare run -- ./model` on one host, where a Rust program reads all of stdin in `create_state`, and the
producer ends after rank 0 has started. No fault.

Expected: status 0, as with a producer that ends earlier; the manual allows reading all of stdin there. Got: status 2 at
the first checkpoint call, "rank 0 has a position in stdin". So the same command succeeds or fails by timing.

Frequency: 4 of 4; control 0 of 2.

## Cause

`close_if_exhausted` (rank/output-client/src/stdin.rs) recognizes the end only through `tell`, which fails on the
feeder's pipe.

## Fix

For a pipe, `close_if_exhausted` asks the feeder for the number of unread bytes.

## Cost

One request.

## Test

Case `rust-stdin-from-slow-pipe-ends-job`.
