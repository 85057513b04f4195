# A drain delays the retry of the epoch that it has aborted

## Found by
The simulator, in 4 of the 1,000,000 schedules from seed 810000000: 810000208, 810175001, 810361117 and 810882285.

## Symptom
"P5: an aborted epoch is retried 1554688 microseconds late". The four delays are 1.6 to 2.4 s. No data is wrong.

## Cause
A drain aborts the open epoch, and no epoch opens during its handover, because a cut would cancel that. The checker allows such a
delay for a repair, but not for a handover. A failure meanwhile loses that much more work.

## Fix
A handover starts only when no epoch is open and no retry is due; see [take-over.md](../take-over.md). A program that has refused three
epochs in a row no longer delays it.

## Test
The simulator checks that in every state, and `planted_bugs` removes each of the two conditions.
