# Take over loses agents that join at switch

## Found by

Tester of Slurm.

## Symptom

An agent of the second job has only the first job's voters as addresses, and is not a member at the switch. Without a
fault, that is an agent that starts just before the switch: 4 of 12 agents, in 1 of 4 take-overs with starts 15 to 40 ms
apart. The case pauses the node instead.

Expected: the node becomes a spare. Got: its agent exits with 0 and no message, so the job has fewer spares than its
"starting ..." line says for the whole allocation.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/agent/mod.rs reads `known_addresses` once, and core/protocol/src/node/discovery.rs, find_failure gives up
when all of them refuse (inferred for the start). end_agent in agent/ending.rs is then silent, and
JobObserver::handle_message only sets a flag.

## Fix

Before an agent gives up, it reads the addresses file again. If the job has not ended and the file has only other
voters, it starts another incarnation with those.

## Cost

One read of that file when an agent gives up.

## Test

Case `take-over-loses-agents-that-join-at-switch`.
