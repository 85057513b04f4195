# Host without mount makes job unshared

## Found by

Tester of the core.

## Symptom

`respare agent` on 7 hosts. One, which becomes an idle spare, lacks the shared mount at the start, and has a writable
empty directory at that path. The program writes its first file later, as a model writes its first restart after hours.

Expected: the job runs without that host, as it does if that agent starts a moment later, or it is refused at the start.
Got: it starts without a warning and saves epochs. At the first write it fails with "the nodes do not share the output
directory", which names no host. All work is lost.

Frequency: 4 of 4; control 0 of 3.

## Cause

`decide_start` (protocol/src/coordinator/startup.rs) takes any two different tokens, also a spare's, to mean that the
job has no shared file system. Nothing reports that decision.

## Fix

`decide_start` takes the token of a majority that has the required nodes, a quorum of the voters and enough of each stripe. A
member with another token leaves with status 2. If the majority does not suffice, the leader warns and names the hosts. See
[admission-design.md](../admission-design.md).

## Cost

A host that had a role is replaced at the start.

## Test

Case `host-without-mount-makes-job-unshared`.
