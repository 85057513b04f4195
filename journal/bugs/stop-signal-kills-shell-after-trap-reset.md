# A stop signal kills a bash script that has reset its trap

## Found by

Tester of the fixes.

## Symptom

A bash script between the wrapper and the rank has a trap for `EXIT`. It sets a trap for USR1, resets it with `trap - USR1`, runs the
model, and then archives the restart file. The user runs `respare stop --signal USR1`.

Promise: a script gets a forwarded signal only if it has a trap (docs/running.md).

Expected: status 0 and two archived files. Got: the script dies of SIGUSR1, nothing is archived, and the job fails with status 138.

Frequency: 3 of 3 runs. The control, which never sets that trap, passes. This is a regression: 4d09dfa5 and d707c607, which do not signal
inner shells, pass. As the outermost wrapper, such a script also dies in d707c607.

## Cause

`raise_trapped_signal` (the image runtime's `signals.rs`) recognizes bash's fatal handler by its mask. After `trap - USR1`, bash has a fatal
handler again that passes this test (inferred: it reinstalls the handler with an empty mask). `list_inner_shells`
(supervisor/src/wrapper_signals.rs) relies on that test. Comparing the handler's address with that of SIGVTALRM would cover it.

## Fix

A handler also counts as fatal if it is that of SIGVTALRM, and that one has the fatal handler's mask. It costs two more `sigaction` calls per signal.

## Test

The case `stop-signal-kills-shell-after-trap-reset`.
