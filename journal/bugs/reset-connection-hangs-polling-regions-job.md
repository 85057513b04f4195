# With regions, polling ranks hang for ever after a reset of one MPI connection

## Found by

Tester of the core.

## Symptom

- **Trigger:** a firewall answers one packet of an MPI connection with a TCP reset. MPICH 4 over UCX loses the message without an error. The program has
  regions, and polls with `MPI_Test` or `MPI_Testall`.
- **Promise:** G10: a broken link never ends with a hang. The known issues name only one rank's hang with regions, and a thread that spins in MPI.
- **Expected:** a rollback, as for ranks that wait.
- **Got:** no rollback in 140 failure timeouts. Epochs miss their doubling deadlines, and `respare status` says "running".
- **Frequency:** every time. Two of about 35 random jobs with resets hit it too, after a fault of about 0.5 s.
- **Control:** with `MPI_Wait`, the job rolls back and succeeds.
- **4d09dfa5** has the bug.

## Cause

With regions the agent does not see polls, so `is_waiting_in_mpi` (supervisor/src/hang/mod.rs) is false. `LostPortMonitor` (hang/lost_port.rs) covers polling ranks,
but only after a port's return, and a reset loses no port. Nor does a cut send anything over MPI that could fail, as it does with images. The hooks that count
messages could count unsuccessful polls too.

## Fix

The hooks counted every return from MPI as progress, also that of a poll without a result. They no longer do, as with images.
`ConnectionMonitor` (hang/connections.rs) treats a reset like a port's return: a rank's TCP connection to another host has vanished, and the host's
`EstabResets` has grown. UCX also closes duplicate connections itself, so every rank must wait or poll too.
Counting all polls as waits was rejected, because a program may poll while it computes for minutes.

The cost: a thread lists the ranks' sockets whenever the generation's age has grown by a quarter, about 60 times in 60 hours, and
once per stall if the host has had a reset. A connection that opens and is reset between two samples is missed.

## Test

The case `reset-connection-hangs-polling-regions-job`.
