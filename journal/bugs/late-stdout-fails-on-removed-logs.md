# Completing a killed job's stdout refused the next job, or damaged a changed log

## Found by

The tester of the fix of `interruption-during-recovery-loses-saved-stdout`, which caused it. No release has it.

## Symptom

A job was killed during a publication. Once the user had removed its `stdout` directory, every later job in that launch directory exited
with status 2. A removed log came back with NUL bytes in place of its earlier text, and text that the user had appended was overwritten.

## Cause

Each later job wrote the stored stdout at its offsets, whatever the log held, and an error refused that job.

## Fix

A log is completed only if it reaches the offset of the stored text, and has no other text from there on. The stored text is then
removed. An error in a log is a warning, and the next job tries again.

## Cost

One more read of the stored range of each log, only if its worker has not completed it; not measured. A log that the user has changed
does not get that epoch's stdout.

## Test

The case `late-stdout-fails-on-removed-logs`.
