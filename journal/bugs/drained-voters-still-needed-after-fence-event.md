# Drained voters still needed after fence event

## Found by

Tester of the core.

## Symptom

With `--parity 1`, two of the three voters are drained over lossy links, and are killed as soon as the event log has
`node_fenced` with the reason "drained" for both.

Expected: the job continues, as it does if they are killed once their agents have exited. Got: status 3, "stripe 0 lost
nodes  and tolerates 1 (they have exited just after the switch ...)", which also names no node.

Frequency on 4d09dfa5: 5 of 5; control 0 of 2.

## Cause

`complete_handover` (state/handover.rs) emits that event in the entry that starts the joint consensus, which still needs
a majority of the previous voters.

## Fix

The switch of a drain announces an outgoing voter with the role `voter`, so that no two nodes in the event log have the same ranks.
Its `node_fenced` follows in `ReleaseOutgoingVoters`. See [job-loss-design.md](../job-loss-design.md).

The first form announced it as a spare. The console then said that the drained node had joined, and a script that counts
spares, `slurm-later-jobs-leave-before-time-limit`, went on too early.

## Cost

The event comes two log entries later. `JobState` has one more field.

## Test

The case `drained-voters-still-needed-after-fence-event`.
