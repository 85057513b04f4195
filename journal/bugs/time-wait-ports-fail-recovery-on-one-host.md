# Time wait ports fail recovery on one host

## Found by

Tester of scale.

## Symptom

1,000 Open MPI ranks of 16 MB on one host, 4 per node, with default stripes and Linux's default port range, and one or
two killed workers. The case has 32 ranks, 380 ports and three kills.

Expected: one rollback per kill. Got, with 1,000 ranks (2 of 2; after the first kill in one run, and the second in the
other): "bind on local address (127.0.0.1:0) failed: Address already in use" in each new generation, 1 and 9 healthy
nodes fenced for "cannot start MPI ranks", and status 1 after 4 restarts. With ports 1024 to 65535, the same job
survived 3 recoveries and was right. One small job instead waited for over 8 minutes for "ranks to initialize" after
that error, and SIGTERM did not end it.

Frequency on 4d09dfa5: 5 of 5 with 380 to 460 ports; control 0 of 2.

## Cause

All nodes use 127.0.0.1. The agents' connections held 11,800 of the 28,232 ports, and the killed ranks' connections in
`TIME_WAIT` 16,600. Open MPI's `bind` to port 0 shares neither kind, and each rollback adds more. `mpiexec` would use
shared memory.

## Fix

The marker library sets `IP_BIND_ADDRESS_NO_PORT` before a TCP `bind` to port 0, so `connect` selects the port and
shares it. `listen` selects one by itself, and `getsockname` completes the `bind` first, as a listener expects.

Retrying only after `EADDRINUSE` cannot work: by then every port is bound exclusively, and `connect` skips those.
Resetting the connections with `SO_LINGER` would discard unsent data at a normal exit.

An `EADDRINUSE` from another cause still counts as a crash.

## Cost

Two calls per `bind` to port 0, and one per `getsockname`.

## Test

Case `time-wait-ports-fail-recovery-on-one-host`.
