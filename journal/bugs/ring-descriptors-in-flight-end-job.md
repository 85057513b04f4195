# Ring descriptors in flight end job

## Found by

Tester of scale.

## Symptom

An unprivileged user with the usual soft `ulimit -n` of 1024, whatever the hard limit, and a Rust program whose ranks on
one host have over 1,024 new channels unread. The case has 72 ranks on one node that send to each other; 64 fail too,
and 48 roll back. `respare-ocean` with 512 ranks on one host rolled back without a fault, and was lost after one kill (1
of 1).

Expected: the result of the same job as root. Got: rollbacks without a fault, then status 1, "the channel to rank N is
broken: Too many references: cannot splice (os error 109), after 4 restarts".

Frequency on 4d09dfa5: 3 of 3; control (soft limit 8192) 0 of 2.

## Cause

`create_ring` (rank/communicator/src/transport/shared_memory.rs) takes `ETOOMANYREFS` for a broken channel. The kernel
compares the descriptors in flight of all of a user's processes with the sender's soft limit. Every rollback opens all
channels again at once.

## Fix

After `ETOOMANYREFS` the send counts as blocked, and the rank repeats it every 5 ms while it reads from its peers. The agent's
replies and the messages of a process tree are repeated for up to 30 s.

## Cost

None below the limit.

## Test

The case `ring-descriptors-in-flight-end-job`.
