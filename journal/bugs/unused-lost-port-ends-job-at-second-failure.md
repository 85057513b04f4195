# A lost port that the job does not use ends it at the second failure of a rank

## Found by

Tester of the core.

## Symptom

- **Trigger:** a network that neither MPI nor the agents use, such as one for management, is down on several workers. Within three epochs, a rank crashes.
  The job waits for half of `--unrecoverable-timeout`, restarts, and computes. Before the next epoch, another rank is killed.
- **Promise:** G20: a lost rank makes the job roll back. docs/guarantees.md allows 4 crashes and 16 killed ranks. P3 gives status 3 only for more than M failures.
- **Expected:** a second rollback, since the restart has shown that MPI works without that network.
- **Got:** no rollback, and at the timeout status 3: "cannot recover: stripe 0 lost nodes 1, 2 and tolerates 1 (their network was down for
  --unrecoverable-timeout)". No node was lost.
- **Frequency:** every time.
- **Control:** with that network up, the job recovers twice.
- **4d09dfa5** has the bug.

## Cause

`decide_network_outage` (coordinator/outages.rs) ends the outage after a successful trial only once a new step is saved, although `recovery_completed`
already shows that the ranks have connected. Until then `is_failure_postponed` holds for every kind of failure, also a kill, and `is_trial_due` allows a restart only in
the outage's first generation. By the code, a node's replacement during the outage uses that one trial up too.

## Fix

A killed rank ends the outage if the ranks have completed a restart during it, and the job rolls back at once. Ending the outage at the
restart itself was rejected: MPI connects lazily, so a real outage would start again, with a new timeout each time.
A second *crash* is [another bug](unused-lost-port-ends-job-at-second-crash.md).

## Test

The case `unused-lost-port-ends-job-at-second-failure`.
