# Sigterm without coordinator ends agents

## Found by

Tester of the core.

## Symptom

All agents get SIGTERM, as from a scheduler's own network, during an outage of the agents' network that lasts 4 s.
`--spares 0`.

Expected: the job continues after the outage, and the program gets the signal and writes its restart. Got: all agents
exit with 143 after 2 s, and no restart exists.

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

`Received::TerminationTimeout` (agent/src/incarnation.rs) takes a signal that the log lacks after one failure timeout
for this host's shutdown, also when the agent has no leader to ask.

## Fix

Open. The finder proposes: Without a live leader, wait for up to `DRAIN_TIMEOUT_FACTOR` timeouts. `SignalQuorumTimeout`
has the same mistake, by reading.

## Test

Case `sigterm-without-coordinator-ends-agents`, which is expected to fail.
