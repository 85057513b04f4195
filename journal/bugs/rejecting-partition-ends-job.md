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

The offset of an agent's lock in the job directory now follows from its address. Each refused connection after the first
counts only if that lock is absent; an error or a timeout of the test counts as held. Testing at the first refusal too
was rejected: a dying agent can free gigabytes between closing its listener and its lock, which would delay ordinary
recoveries. Without locks that other hosts see, refusals still end the job at once. See
[job-loss-design.md](../job-loss-design.md).

## Cost

One lock query per repeated refusal. The first refusal can still fence a live node that the job can lose.

## Test

The case, and the unit tests of `exit_check.rs`.
