# A drain delays the retry of the epoch that it has aborted

## Found by
The simulator, in 4 of the 1,000,000 schedules from seed 810000000: 810000208, 810175001, 810361117 and 810882285.

## Symptom
"P5: an aborted epoch is retried 1554688 microseconds late". The four delays are 1.6 to 2.4 s. No data is wrong.

## Cause
A drain aborts the open epoch, and no epoch opens during its handover, because a cut would cancel that. The checker allows such a
delay for a repair, but not for a handover. A failure meanwhile loses that much more work.

## Fix
Open; none was attempted. Either the open epoch must finish before the handover, or the checker must treat a handover as a repair.
The checker is unchanged.

## Test
None. Seed 810000208 shows it on 8b4422d1, but later messages have changed every schedule. 3,000 schedules of drains and pauses did not reproduce it.
