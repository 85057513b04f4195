# Corrupting link of worker counts as crash

## Found by

Tester of the core.

## Symptom

The network interface of one WORKER damages bytes past TCP's checksum. The case damages one message between the workers'
agents per epoch, to be deterministic. Random damage of 1 in 12 received segments had the same result within 10 s (1 of
1).

Expected: a node is replaced, as in `corrupting-link-of-one-node-fails-job`, whose faulty node is a parity node. Got: no
node is replaced although 2 spares are idle, and the job ends with status 1: "the connection to worker 1 failed: a frame
failed its checksum, after 4 restarts without a newly saved step".

Frequency: 3 of 3; control 0 of 1.

## Cause

A failed allgather (supervisor/src/output.rs, epoch/cut.rs, the process manager) is a `RankFailureKind::Crashed` without
an ending. It counts toward `MAX_CRASH_COUNT`, but `is_process_crash` is false, so `find_failing_worker` suspects no
node, and only transfers count toward `MAX_DAMAGED_TRANSFER_COUNT`.

## Fix

A damaged frame of an allgather is an interruption, and counts against its link as a damaged segment does. Since one
link does not tell which end is faulty, the coordinator prefers the end that has stayed after an earlier broken link.

## Cost

Up to 6 rollbacks before the first replacement, which can hit the healthy end.

## Test

The case `corrupting-link-of-worker-counts-as-crash`.
