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

`agent/src/port_usage.rs`. After each saved epoch, a worker with a second network lists the interfaces on which its ranks have TCP connections or RDMA. It reports
another lossy port only during a network outage, or once its ranks have stalled for two probes, since MPI connects lazily. Without any such interface it reports all.
The first version failed 1 of 2 runs; by reading, the listing counted the probe's own connections, which it now omits.

Cost: two readings of `/proc/net/tcp` per epoch on such a worker. A filter on a network that MPI first uses afterwards is reported 4.5 failure timeouts later, and not if the ranks only crash.

An earlier attempt, e1f33345, exempted the lossy ports without which the ranks had progressed. It passed only 4 of 5 runs, and 6 of 9 after a
revision. By reading, a slow restart reports the port and the exemption then retracts it, which `DisturbedStart` takes for a port's return.

The probe after crashes stays, since its bug was worse: a filter on MPI's own network fenced healthy nodes and ended the job within seconds.

## Test

The case `unused-filtered-network-ends-job-after-crashes`, and the unit test in `port_usage.rs`.
