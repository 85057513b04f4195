# Polling ranks hang after a second outage of a port within one interval

## Found by

Tester of the core.

## Symptom

- **Trigger:** the ports of MPI's network go down twice before the next epoch, as when a switch restarts twice, and MPICH loses a message each
  time. The unmodified program polls with `MPI_Test`.
- **Promise:** G10: a broken link never ends with a hang. docs/operations.md: when an outage of MPI's network ends, the job rolls back.
- **Expected:** a rollback after each outage.
- **Got:** one rollback. After the second outage the ranks poll, and `respare status` says "running". Only the next epoch ends that, when a send of its cut
  fails, so the job loses up to a whole interval more, and with `--checkpoint-interval never` it hangs for ever.
- **Frequency:** every time.
- **Control:** with an epoch between the outages, the job rolls back twice and succeeds.
- **4d09dfa5:** hangs already after the first outage.

## Cause

`LostPortMonitor::record_return` (supervisor/src/hang/lost_port.rs) ignores a port's return while `has_rolled_back` is set, and only `record_commit`
clears that. The flag protects a long step from repeated rollbacks, but it also holds after the
ranks have made progress since the rollback, and it has no timeout.

## Fix

Every return of a port starts the suspicion. From the third rollback without a saved epoch, the timeout doubles each time, so a step
that is only long still completes. The cost: if a port fails again in each attempt at such a step, it is rolled back more than
once, and the stalls add up to at most about twice its length. The unit test that required no second rollback now requires these timeouts.

## Test

The case `second-port-outage-hangs-polling-ranks`. `CHECKPOINT_INTERVAL` and `HANG_SECONDS` change its interval and its timeout.
