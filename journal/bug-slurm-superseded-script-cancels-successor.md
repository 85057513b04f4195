# Slurm superseded script cancels successor

## Found by

Tester of Slurm.

## Symptom

The manual's campaign script in Slurm's usual form for a trap: `trap ... TERM`, then `respare run ... &` and `wait $!`.
No fault.

Expected: the second job finishes the run. Got: respare's `scancel` makes `wait` return, the first script runs `scancel
"$next_job"`, and that kills the job which now has the program. In the foreground, `trap : TERM` is harmless (3 of 3
take-overs).

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/take_over.rs, end_superseded_launch relies on the shell's dying of SIGTERM, or waiting for respare.

## Fix

Open. The finder proposes: Stop or kill the script's shell before `scancel`, or warn of this in the manual as for `EXIT`
traps. The unchanged script also cancels its successor wherever find_batch_script fails and the status is 75, as after
`export ENVIRONMENT=production` (1 of 1); it should skip `scancel` for 75.

## Test

Case `slurm-superseded-script-cancels-successor`, which is expected to fail.
