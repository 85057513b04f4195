# Collectives with derived datatypes evicted the call that a cut needed

## Found by
Tester of a batch of fixes.

## Symptom
No epoch was saved while a rank was idle after about 63 such calls on another communicator. A regression of the fix that logs them.

## Cause
Each took 4 KiB of the one budget of the replay log.

## Fix
Entries with retained objects have their own budget, and evict only each other.

## Cost
Up to 256 KiB more per rank. Not measured.

## Test
The case `derived-collectives-evict-replay-entry`.
