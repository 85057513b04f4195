# Take over ignores loss below min extra nodes

## Found by

Tester of fixes.

## Symptom

Both jobs have --min-extra-nodes 3 and three extra nodes. A node of the second job joins and is killed before the
switch.

Expected: the program is asked to stop after the switch, as for the same loss just after it, and as on 4d09dfa5. Got:
the job continues with two extra nodes, and no request to stop comes until a further loss.

Frequency: 4 of 4; control 0 of 2; 4d09dfa5 0 of 1.

## Cause

`has_launch_lost_node` (protocol/src/state/membership.rs) is set only for `member.launch == self.launch`, and the switch
clears it (state/handover.rs). The simulator's checker (services.rs) reads the same flag, so it cannot see this or any
other mistake in that flag.

## Fix

Open. The finder proposes: Keep the set of launches that have lost a node, and test the current one. Let the checker
derive it from the fence entries and the members' launches.

## Test

Case `take-over-ignores-loss-below-min-extra-nodes`, which is expected to fail.
