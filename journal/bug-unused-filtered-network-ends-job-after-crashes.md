# A packet filter on an unused network stalls the second recovery, and ends the job at the third

## Found by
Tester of the fixes.

## Symptom
Trigger: the firewall of two workers begins to reject TCP on `eth1`, whose link stays up. The agents and MPI use only `eth0`. Ranks of three OTHER workers then crash once each
(SIGSEGV), without a new epoch between the crashes. The job has no spare.

Promise: a crash rolls the job back, up to 4 times without a newly saved step. docs/known-issues.md excepts an unused network that "goes down"; a filter had no effect before.

Expected: three prompt rollbacks. Got: the second crash starts a network outage, and the job idles for half of `--unrecoverable-timeout` (15 minutes by default). After the third it ends
`unrecoverable`: "stripe 0 lost nodes 2, 4 and tolerates 1 (their network was down ...)". With a spare it idles as long, then fences one of the two workers, and succeeds.
With a spare, `RULE=drop` starts that outage too. With one filtered worker, the second crash of an unrelated rank fences that worker.

Frequency: the outage in every run. Control: without the filter it passes. A regression of 6cd302b8: the build before it has three rollbacks and no outage.

## Cause
`is_progressing` (agent/src/incarnation.rs) is now false while `crash_count > 0`, even while the ranks communicate. So `probe_ports` (agent/src/ports.rs) reports the unused port as lost,
and `find_workers_without_network` (protocol/src/coordinator) takes the next crash for an outage. The new wait of `PORT_PROBE_FACTOR` has the same effect.

## Fix
Partial. Workers still probe after a crash, but report a lossy port only once their ranks stall or fail. `PortUsage` (agent/src/port_usage.rs) exempts the ports without which the
ranks have computed for over a failure timeout. The exemption ends when the port works, with a newly saved step, or after a stall of 4 failure timeouts.

Still open, by reading: a second crash within about 2 failure timeouts of the restart, or with steps that count as stalls, starts the outage as for a port that is down.

## Test
None in the suite. The tester's case failed every time before, and now fails in 3 of 9 runs, all under the heaviest load, for an unknown reason.
So it can be neither a test nor an expected failure.
