# `exited-rank-locks-deadlock-two-jobs`

## Found by

The developer of `wrapper-keeps-released-lock-after-rank-exit`, by reading. The fix of `next-lock-holder-reads-old-result` caused it.

## Symptom and cause

Each of two wrappers waited, after its program, for the lock that the other job had held until its rank's exit. The agents
kept those locks until the last publication, which follows the wrapper's end.

## Fix

If a wrapper whose rank has exited still meets a conflict 3 s after its first, all agents of its job release those locks,
which `mpiexec` would have done at the exit. Another job's waits are not visible, so the cycle itself is not detected.

Left: a wrapper that waits for the lock's next holder by other means, such as a file that it creates, still blocks it.

## Cost

Such jobs wait for 3 s. After any such wait, the next holder can read the files of the last saved epoch, as in release 0.3.0.

## Test

Case `exited-rank-locks-deadlock-two-jobs`.
