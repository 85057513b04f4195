# Slurm one node job cannot be taken over

## Found by

Tester of Slurm.

## Symptom

The same script with `--nodes=1` runs twice, the second time with `--take-over` on another node. No fault.

Expected: the second job takes the program over. Got: it waits for 120 s (15 s here), and exits with 2: "127.0.0.1:PORT:
Connection refused". The manual's campaign script then cancels its successor, so the run ends at the first job's time
limit. `respare status` from another host fails with the same error.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

tools/cli/src/run/launcher.rs, Launcher::new: the agents of a one-node allocation listen on loopback, and record those
addresses.

## Fix

The agents of a one-node batch script listen on the address that Slurm has for the node. `--local` keeps loopback.

## Cost

Their ports are reachable from other hosts, as in a larger job.

## Test

Case `slurm-one-node-job-cannot-be-taken-over`.
