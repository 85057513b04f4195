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

`JobState::launches_with_fenced_nodes` replaces the flag, and `decide_node_shortage` looks up the current launch in it.
The checker records the launch of each member itself. It excuses a shortage only if every fenced node is known to be of
another launch, which in a job without a take-over is the condition of 4d09dfa5.

## Cost

One launch id in the job state for each launch that has lost a node (counted).

## Test

Case `take-over-ignores-loss-below-min-extra-nodes`.
