# A forwarded signal kills an inner ksh wrapper

## Found by

Tester of the fixes.

## Symptom

A wrapper runs a ksh93 script that has only a trap for `EXIT`, and the job gets a forwarded SIGUSR1 or SIGTERM.
docs/running.md promises that a shell between the wrapper and the rank "gets a forwarded signal only if it has a trap".
Expected: the script runs to its end, and the job has status 0. Got: the script skips its commands after the program, and
the job fails with status 10 or 15. It shows every time, and not with bash. It is a regression of 6cd2430d: neither the
build before that nor 4d09dfa5 has it.

## Cause

`send_signal` (supervisor/src/signals.rs) now calls `signal_wrapper` for each of `list_inner_shells`. That extends the open
bug `ksh-exit-trap-makes-stop-signal-kill-wrapper` to inner shells: ksh catches every signal for its `EXIT` trap.

## Fix

An inner shell is signaled only if its caught signals show its traps: it is sh, bash or dash, no subshell, and the
signal is not SIGINT. The others miss the signal, as they did before.

## Cost

None.

## Test

Case `stop-signal-kills-inner-ksh-wrapper`.
