# Mpi launcher uses replaced respare executable

## Found by

Tester of Slurm.

## Symptom

The same build is installed again while a job with `--mpi-launcher` runs, and then one worker is killed.

Expected: status 0. Got: the launcher cannot execute "respare (deleted)", and the status is 1 after 4 restarts.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/process-manager/src/launcher/mod.rs, start_launcher passes `std::env::current_exe()` at each generation.

## Fix

Open. The finder proposes: Record the path at the agent's start, or store a copy in the job directory.
tools/cli/src/verify.rs uses `current_exe` too.

## Test

Case `mpi-launcher-uses-replaced-respare-executable`, which is expected to fail.
