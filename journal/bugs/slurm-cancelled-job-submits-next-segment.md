# Slurm cancelled job submits next segment

## Found by

Tester of the operator's tools.

## Symptom

A job has the `--on-finish ./archive.sh` of docs/getting-started.md, "The next segment". The user runs `scancel`. The model handles SIGTERM,
writes its restart and exits with 0.

Promise: that section says to move the lines after `respare run` to this command, and that a test of `RESPARE_EXIT_STATUS` suffices. K12 itself holds,
since 0 is the program's status, so this may be a decision for the manual.

Expected, as with those lines after `srun`: the chain ends. Got: the command starts with 0 while the job is `COMPLETING`, and submits the next
segment, so `scancel` does not stop the chain. The manual's script also archives the short segment as a whole one. By the code, it runs after a
requeue too, which forks the chain, and Slurm's SIGKILL at `KillWait` can interrupt its `cp RESTART/* INPUT/`.

Frequency: 2 of 2; control 0 of 1. 4d09dfa5 has it too.

## Cause

cli/src/run/mod.rs, `run_job`: any `Ending::Finished` starts the command. Nothing tells it that the job has got SIGTERM, or that the script has ended.

## Fix

If Slurm lists the job as `COMPLETING` for another reason than its time limit, the command gets 143 instead of 0. It still starts, so that it can send a mail.
A chain that ends each segment at the time limit continues as before. It costs one `squeue` before the command; if that fails, the status stays 0, with a warning.

## Test

Case `slurm-cancelled-job-submits-next-segment`. A variant that reaches the time limit ran once, outside the tests: Slurm 22.05 showed `TimeLimit`, and the chain continued.
