# Which late cuts get a remedy

[bounded-cut.md](bounded-cut.md) explains stalls, guards and forced cuts.

A stall was a collective with fewer blocked ranks than members. That included a root whose senders had left, so its rollback
needed further evidence: a rank that is silent or communicates. A rank in MPI-IO calls is neither, and got no remedy.
Now each rank publishes the latest collective that it has entered per communicator, in a table of 64 slots. A stall is a collective
that some member has not entered, and is due after the quiet delay in any case. A member whose slot another communicator has taken
counts as absent, as all did before.

A pause in communication releases the guards, in case they cause a deadlock. If the released rank then only blocks in the
library, the release has not helped. That collective is *pinned* for that rank. Pinning it for all members was rejected: a sender
that arrives later may still need its release.

## Open
Loops of commands, a pending `MPI_Comm_idup`, the time after `MPI_Finalize`, jobs that may not roll back, and the cost of holds.
