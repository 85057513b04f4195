# A ksh wrapper missed a signal for which it had a trap

## Found by

Tester of fixes.

## Symptom

With traps for `EXIT` and for the forwarded signal, the second never ran.

## Cause

The first fix of [the `EXIT` trap](exit-trap-makes-stop-signal-kill-wrapper.md) dropped a signal whose handler was also that of SIGVTALRM.
ksh93, Python and Perl have one handler for all signals.

## Fix

The signal is dropped only if its action has the mask of bash's handler for fatal signals.

## Cost

A ksh93 wrapper with only a trap for `EXIT` dies of the signal again; see [that bug](ksh-exit-trap-makes-stop-signal-kill-wrapper.md).

## Test

The case `ksh-wrapper-misses-trapped-signal`.
