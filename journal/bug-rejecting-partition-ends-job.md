# Rejecting partition ends job

## Found by

Tester of the core.

## Symptom

For 8 s the packet filters of all hosts reject each other's packets with ICMP port unreachable, as a wrong firewall rule
does. No agent has exited.

Expected: the job waits for up to `--unrecoverable-timeout` and continues, as it does if those packets are dropped. Got:
every agent exits with status 3 before the partition ends.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`Prober::has_exited` takes refusals for half a failure timeout as proof of an exit, and `search_leader`
(node/membership/departure.rs) and `Detector::decide_loss` then give up at once.

## Fix

Open. The finder proposes: Before giving up, confirm the exits through the agents' locks in the job directory, or wait
for the timeout.

## Test

Case `rejecting-partition-ends-job`, which is expected to fail.
