# After a rollback, a model's wall-clock budget overruns the time limit

## Found by

A survey of public reports. MOM6's `MAXCPU` reads `SYSTEM_CLOCK`, and LAMMPS has `timer timeout`.

## Symptom

A model writes its restart when its own clock reaches a budget shortly below the time limit. If rollbacks have undone more than that
margin, the limit comes first: status 143 and no restart. With two kills, LAMMPS used 28 s for a budget of 20 s, and printed 20 s.

## Cause

`MPI_Wtime` and the monotonic clocks continued from the cut, [by design](../kernel-state.md), so that no watchdog would fire.

## Fix

A restore advances `MPI_Wtime`, the four monotonic clocks and `times` by the calendar time since the cut, or by 0 if that is negative.
Timeouts exclude that time:

| Wait | How it keeps its remaining time |
|---|---|
| Timers | They were already saved as remaining times. |
| Relative timeouts, and those of the MPI wrappers | They count on a clock without the recoveries. |
| A deadline whose call a cut interrupts with `EINTR` | The thread remembers its latest deadline, and postpones a wait for the same value. |
| A condition variable | The restore moves the deadline that the kernel rereads. Before, it ended the wait as a spurious wakeup, which C++'s `wait_for` would now report as a timeout. |
| C++'s `wait_for` after a notification | The library ignores the wait's result and compares `steady_clock::now()` with the deadline, so the first version of this fix fired the usual watchdog. That one reading now omits the postponement. Doing so in `clock_gettime` was rejected: a C loop computes its next deadline from that reading. |

A take-over is not special: its cut is seconds old.

## Cost

A watchdog that polls the clock now sees the lost time, as it does after a suspension of the job. So does one that compares the clock with its
deadline after a real wakeup, as a static libstdc++ does. `RESPARE_PAUSE_CLOCKS=on` gives the earlier behaviour. A spare whose calendar is ahead adds that difference.

Left: a budget of CPU time or of `alarm` still omits the undone work. With regions the program starts again, and takes a new start time.

## Test

Case `wall-clock-budget-overruns-time-limit`. Before the fix, all 5 clocks of both ranks were late.
