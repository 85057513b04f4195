# An inner script without a `#!` line misses the stop signal

## Found by

Tester of the fixes.

## Symptom

A bash wrapper runs a script that has no `#!` line. That script sets a trap for USR1 and runs the model. The user runs `respare stop --signal USR1`.

Promise: an sh or bash script between the wrapper and the rank gets a forwarded signal if it has a trap (docs/running.md).

Expected: the trap runs on both ranks. Got: it runs on none, and the status is 0.

Frequency: 3 of 3 runs. The control, with that line, passes. 4d09dfa5 and d707c607 have it too.

## Cause

bash runs such a script in a forked child without `exec`. `is_script_shell` (supervisor/src/wrapper_signals.rs) takes each process with
its parent's command line for a subshell.

## Fix

Open.

## Test

Case `script-without-interpreter-line-misses-signal`.
