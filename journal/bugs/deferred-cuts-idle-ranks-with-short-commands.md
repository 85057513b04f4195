# Deferred cuts idle ranks with short commands

## Found by

Tester of fixes.

## Symptom

no fault, automatic interval. Two ranks loop over commands without MPI calls, rank 0 over commands of 0.1 s and rank 1
over commands of 3 s.

Expected: cuts take under 5% of a rank's time (0.0% on 4d09dfa5 and 1c3bbe16, which however save almost no
epoch there). Got: rank 0 idles in `pclose` for 19 to 25% of 40 s, while the epochs report costs of 0.01 to 0.17 s, so
the interval stays short. With commands of 0.9 s or 10 s on rank 1: 9% and 10% (1 run each).

Frequency: 5 of 5; control 0 of 2; 4d09dfa5 0 of 1; 1c3bbe16 0 of 2.

## Cause

from the code. `serve_forced_cut` (mpi-wrappers/src/cut.rs) spins for `DEFERRED_CUT_TIMEOUT` = 1 s in each attempt. The
attempts start again at a period of 1 s for each epoch, and the wait is no cost: `sample_negotiation`
(supervisor/src/epoch/slowdown.rs) counts only `is_held`, and caps that at a slowdown that is measured in MPI calls, of
which there are none. The journal records "a pause of up to 1 s per attempt", but not that the interval ignores it.

## Fix

Once a command has deferred a cut, the rank's waits in forced cuts draw on a budget. It starts at 0.3 s, and grows by 2% of the
run time up to 1 s. In 8 runs of the case, rank 0 was blocked for 1.8 to 2.4% of its time.

## Cost

If several ranks loop over long commands, their waits overlap less often, so they get fewer epochs.

## Test

The case `deferred-cuts-idle-ranks-with-short-commands`.
