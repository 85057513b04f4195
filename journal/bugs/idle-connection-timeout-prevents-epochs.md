# A firewall's timeout for idle connections prevents every epoch, and ends the job

## Found by

Tester of the core.

## Symptom

- **Trigger:** no fault. A stateful firewall on the agents' network forgets connections that are idle for some time, and the checkpoint interval is
  longer. Cloud networks do that after 4 to 10 minutes, which is an ordinary interval for 2 GB per rank. The case uses the kernel's connection
  tracking with 5 s, an interval of 8 s and a failure timeout of 0.5 s. MPI uses another network.
- **Promise:** B11, and G10. The program runs under `mpiexec`, and the manual states no such condition.
- **Expected:** epochs, and the output of `mpiexec`.
- **Got:** each epoch after the first holds the job for 15 failure timeouts, and then rolls it back to step 0. After the fourth: status 1, "rank 1 cannot
  agree on a checkpoint: the connection to worker 0 failed: Connection timed out (os error 110), after 4 restarts without a newly saved step".
- **Frequency:** every time. The case stops at the first rollback; `WAITS_FOR_END=1` shows the job's end.
- **Control:** with a timeout of an hour, the job saves its epoch and succeeds.
- **4d09dfa5** saves no second epoch either, but hangs instead.

## Cause

The connections of the workers' tree (`Link::new`, net/src/exchange/link.rs) last for a generation, carry nothing between two epochs, and have no
keepalive. A failed one is never opened again, and counts as a crash of the program. Control connections close when they are idle, and the
channels of the built-in communicator (5 failure timeouts), the launcher's links (30 s) and the data plane's connections (120 s) have keepalives.
The case's 5 s are also below those 120 s, so after a fix the data plane can miss its deadline for each stale connection.

## Fix

The connections of the tree and of the data plane send a keepalive probe once per failure timeout, within 1 to 30 s
(net/src/keepalive.rs). The cost is one packet and its acknowledgement per idle connection and interval. An idle connection
of the tree now also fails in an outage of 15 failure timeouts, after which ranks that are cut off roll back anyway.

## Test

The case `idle-connection-timeout-prevents-epochs`.
