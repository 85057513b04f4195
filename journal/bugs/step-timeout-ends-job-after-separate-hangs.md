# Step timeout ends job after separate hangs

## Found by

Tester of fixes.

## Symptom

With --step-timeout T, three hangs inside MPI, each of which a rollback cures (a lost message, a race). Epochs save new
steps between them, but the job runs for less than 8 T after the first and 16 T after the second. With T = 10m that is
80 and 160 minutes of saved work.

Expected: a rollback each time and status 0, as in 4d09dfa5. Got: status 1, "3 times in a row ... set --step-timeout",
although 6 epochs with new steps lie between any two hangs, and the option is set. The second and third hang are also
detected only after 2 T and 4 T.

Frequency: see the last line; control (two hangs) passes..

## Cause

The watchdog no longer times ranks in MPI, so these hangs have moved from the crash budget (reset by any newly saved
step) to `HangHistory` (supervisor/src/hang/mod.rs), which only an epoch after PROGRESS_FACTOR times the doubled timeout
resets. With a step timeout the third ends the job at once.

## Fix

With a step timeout, an epoch ends the series once the ranks' progress counts have changed at three ticks of that
generation. Such an epoch is later in the program, so a real deadlock is reached and saved after finitely many. One tick
would not do, since a restore changes the counts.

## Cost

None.

## Test

Case `step-timeout-ends-job-after-separate-hangs`.
