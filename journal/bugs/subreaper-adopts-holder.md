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

A process with the holder's name and without the launch's tag is neither a member nor a child of the rank.

Left: a subreaper that waits until it has no child at all also waits for the holder.

## Cost

Counted: one read of `/proc/PID/stat` per member and cut.

## Test

The case `subreaper-adopts-holder`.
