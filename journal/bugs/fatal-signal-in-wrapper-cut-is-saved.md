# A fatal signal in a wrapper's cut was saved

## Found by

The developer of the fix of [the same bug in a rank](fatal-signal-in-cut-is-saved.md).

## Symptom

A wrapper script gets SIGTERM from `kill` while it is in a cut. Every restore dies of the saved signal, and the job fails.

## Cause

A member loads a new lower half at each cut, so it cannot remember which signals it has survived.

## Fix

The member passes the mask of its interrupted thread, and refuses the cut for a fatal signal outside that mask.

## Cost

None.

## Test

Case `fatal-signal-in-wrapper-cut-is-saved`.
