# Another user's connections hang or end a job

## Found by

Tester of the operator's tools.

## Symptom

One idle connection of another local user to the PMIx port hung the job. Many, to that port or to an agent's, used up
the descriptors (K39, K40).

## Cause

The PMIx server relayed every connection to libpmix, whose handshake blocks, and an agent's limit on unauthenticated
connections ignored `RLIMIT_NOFILE`.

## Fix

The PMIx server closes a connection unless the kernel shows the job's user as the owner of its other end. The check
replaces `accept`, so it also covers the port of libpmix itself, which a check in the relay would not. Unauthenticated
connections take at most half of an agent's descriptors. Beyond that, the host with the most loses its oldest.
Still open: a sustained flood can displace a real handshake of its own host,
which is then retried, and the listeners of MPI itself are filtered only by source address.

## Cost

One netlink query per rank and generation.

## Test

Case `other-user-connections-end-job`, and `tests/flood.rs` of `respare-net`.
