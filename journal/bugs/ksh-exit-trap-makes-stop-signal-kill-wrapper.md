# A ksh wrapper with a trap for EXIT dies of a forwarded signal

## Found by

Tester of fixes.

## Symptom

As [with bash](exit-trap-makes-stop-signal-kill-wrapper.md): the script dies, and the model is killed before its restart.

## Cause

With a trap for `EXIT`, ksh93 catches every fatal signal, with the handler that also serves its traps.

## Fix

Open. Dropping the signal for such a shell [lost its real traps](ksh-wrapper-misses-trapped-signal.md). The supervisor could let a rank
that has a handler outlive a wrapper which dies of the forwarded signal. That was rejected: the trap for `EXIT` would clean up beside the running model, and the job
would succeed without the rest of its script. Under `strace`, ksh 93u+m/1.0.4 makes the same calls of `sigaction` for SIGUSR1 with and without a trap for it, so
only its private memory tells.

## Cost

None.

## Test

The case `ksh-exit-trap-makes-stop-signal-kill-wrapper`, an expected failure.
