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

Open. The finder proposes: If the members with one token suffice for the job, fence the others as faulty, and start as
shared. Otherwise print at the start which hosts differ, and that files cannot be written.

## Test

Case `host-without-mount-makes-job-unshared`, which is expected to fail.
