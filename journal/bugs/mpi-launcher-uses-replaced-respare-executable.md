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

The launcher gets the path without " (deleted)". It starts the proxy on other hosts too, so `/proc/self/exe` is no
option. The proxy is then the newly installed build.

## Cost

None.

## Test

Case `mpi-launcher-uses-replaced-respare-executable`.
