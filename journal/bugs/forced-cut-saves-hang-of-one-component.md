# Forced cut saves hang of one component

## Found by

Tester of MPI.

## Symptom

one rank of a coupled job enters an endless loop, in the first generation only. The other component runs on for 6 s (12
intervals), and then waits for it.

Expected: a rollback to an epoch before the hang and status 0, as when the others wait at once. Got: one rollback into
the saved loop, and then forced epochs for ever, with no further message; the job never ends.

Frequency on 4d09dfa5: 2 of 2; control 0 of 1.

## Cause

`supervisor/src/late_cut/policy.rs` `choose_remedy` forces the cut of a spinning rank while others communicate, and the
only saved epoch then holds the hang. After the rollback, each forced cut extends `trusted_until`.

## Fix

Open. The finder proposes: keep the last epoch in which every rank has served the cut in an MPI call until the forced
ranks call MPI again, or roll back once before the first forced cut of such a rank, as for a blocked one.

Neither proposal works. The first needs a second saved epoch, which is a new feature. The second contradicts the test
`computing_rank`, in which one rank computes for long while the others communicate, and no rollback is allowed. As a
stopgap, a warning names a rank that stays silent for the timeout of a hang after its rollback.

## Test

Case `forced-cut-saves-hang-of-one-component`, which is expected to fail.
`saved-hang-names-no-rank` requires the warning, and success with `--step-timeout`.
