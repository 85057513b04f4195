# A loop of commands hides the refusal for a child that stays

## Found by
Tester of the final code.

## Symptom
A rank keeps a child, such as a logger from `popen`, and runs commands of 2 s in a loop without an MPI call. There is no fault.

Promise: an obstacle refuses the cut, and the message names it (I6, I8).

Expected: `epoch_aborted` events with `rank 0 has a running child process (sh)`, and the warning with that reason, which 247a8bab printed after 12 to 22 s.
Got: one epoch stays open for the whole loop, with no refusal. The first warning comes after 30 failure timeouts (60 s by default; none in 129 s with
`--failure-timeout 20s`), and does not name the child: `a rank makes no MPI call, or waits in a collective that others have not reached`.

Only the diagnosis is worse: neither build can save an epoch in that phase, the other rank runs on, and the job succeeds.
Frequency: 3 of 3 runs of the case, and 3 of 3 other jobs. The control, with commands of 6 s, passes. It is a regression of 2e40db46:
247a8bab passes (2 of 2). 4d09dfa5 was not tried.

## Cause
`defer_cut` in crates/rank/image/src/forced_cut.rs. At each command's end `has_child` is still true, so the cut is deferred again, and
`is_in_command_loop` stays true for the whole loop. Nothing records that a child has outlived a command's end.

## Fix
Open, and not attempted. The change that causes it is kept, since it saves epochs that were refused, and this bug only delays a message.

## Test
The case `command-loop-hides-refusal-of-running-child`. It took 37 to 46 s on four overloaded CPUs; its commands take 20 s.
