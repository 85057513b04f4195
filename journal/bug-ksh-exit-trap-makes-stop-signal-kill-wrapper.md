# A ksh wrapper with a trap for EXIT dies of a forwarded signal

## Found by

Tester of fixes.

## Symptom

As [with bash](bug-exit-trap-makes-stop-signal-kill-wrapper.md): the script dies, and the model is killed before its restart.

## Cause

With a trap for `EXIT`, ksh93 catches every fatal signal, with the handler that also serves its traps.

## Fix

Open. Dropping the signal for such a shell [lost its real traps](bug-ksh-wrapper-misses-trapped-signal.md). The supervisor could let a rank
that has a handler outlive a wrapper which dies of the forwarded signal.

## Cost

None.

## Test

The case `ksh-exit-trap-makes-stop-signal-kill-wrapper`, an expected failure.
