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

## Ranks that rarely call MPI
A negotiation needs three answers of each rank. A server that polls once per second gave one per poll, and the others were held from the first to the last.
Now a rank whose last call is over 100 ms ago stays in the call for a twentieth of that time, so the negotiation ends there. Forcing such a rank at once was rejected:
a forced cut meets more obstacles, and can save a hang.

With two such ranks, one still waits for the other. The supervisor samples the holds at its ticks, and adds them to the stall, so that the automatic
interval grows. It adds at most the measured slowdown, since a held rank often waits for a slower one anyway. Counting every hold would
give an unbalanced program with long steps an interval of a hundred imbalances.

## Open
After `MPI_Finalize` the job only warns. A job that may not roll back still has no remedy for a stall:

| Design | Why it was not built |
|---|---|
| Start with all guards set | Short collectives would take 2 to 3 times as long in every such job, which breaks the promised overhead for a solver. A program that needs a sender not to wait would idle for three intervals. |
| Roll back if the unprotected directories are unchanged | The agent does not see writes to existing files there. A scan on each worker in each epoch loads the metadata server, and a wrong answer repeats a write without a failure. |
