# A forwarded signal kills the subshell of a bash wrapper

## Found by

Tester of the fixes.

## Symptom

A bash wrapper has a trap for `EXIT` and one for the forwarded signal, and runs the program in a subshell, as in
`run_model | tee log`. The job gets a forwarded SIGUSR1 or SIGTERM. docs/running.md promises that a shell between the
wrapper and the rank "gets a forwarded signal only if it has a trap", and the subshell has none. Expected: its commands
after the program run, here a copy of the restart file. Got: the subshell dies, the copies are missing, and the job has
status 0. It shows every time, and not without the pipeline. It is a regression of 6cd2430d: neither the build before that
nor 4d09dfa5 has it.

## Cause

`send_signal` (supervisor/src/signals.rs) now calls `signal_wrapper` for each of `list_inner_shells`, which include
subshells. A subshell of such a script resets the trapped signal to bash's fatal handler, and the other fatal signals to
their default: its `SigCgt` is 0x10202. `signal_wrapper` takes "catches the signal, but not SIGVTALRM" for a trap, and
sends the signal without the check of `raise_trapped_signal`.

## Fix

An inner shell is signaled only if its caught signals show its traps: it is sh, bash or dash, no subshell, and the
signal is not SIGINT. The others miss the signal, as they did before.

## Cost

None.

## Test

Case `stop-signal-kills-bash-subshell`.
