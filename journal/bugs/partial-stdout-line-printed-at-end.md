# A partial line was printed at the job's end

## Found by
Tester of images.

## Symptom
Text that a rank had flushed before its first checkpoint call came after all other stdout.

## Cause
The merger held it as an incomplete line, and later chunks bypassed that buffer.

## Fix
The first such chunk takes the incomplete line with it.

## Cost
None.

## Test
The case `partial-stdout-line-printed-at-end`.
