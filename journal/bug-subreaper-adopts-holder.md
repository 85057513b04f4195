# Subreaper adopts holder

## Found by

Tester of memory.

## Symptom

No fault. With --share-unwritten-pages, the rank's wrapper has set PR_SET_CHILD_SUBREAPER, as init wrappers do.

Expected: epochs, as without the flag. Got: once an epoch has a holder, every cut holds the ranks for 5 s and is
refused: "has a wrapper or background process (respare-holder) that did not stop". Only a rollback allows one more
epoch.

Frequency on 4d09dfa5: 2 of 2; control 0 of 2.

## Cause

lower-half/src/memory/holder.rs `run_calls` orphans the holder, so the nearest subreaper adopts it. The capture of the
rank's tree then takes it for a member.

## Fix

Open. The finder proposes: exclude holders from the tree and from the check of the rank's children, or make the agent
their parent. A subreaper that waits for all its children would also never exit (not run).

## Test

Case `subreaper-adopts-holder`, which is expected to fail.
