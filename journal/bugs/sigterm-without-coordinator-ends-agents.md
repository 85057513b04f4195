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

An agent repeats its timeout while it has no live leader, for SIGTERM and for the signals that need a quorum. The
launcher's relay waits as long. See [termination-design.md](../termination-design.md).

## Cost

See [termination-design.md](../termination-design.md).

## Test

Case `sigterm-without-coordinator-ends-agents`.
