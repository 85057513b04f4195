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

The manual's script now uses `scancel --state=PENDING`, so its later lines cannot end the successor. The case
`slurm-trapping-script-keeps-successor` reads that line from the manual.

Open: a script that traps SIGTERM and waits for a background command still runs its later lines. Stopping the shell does
not help, since `scancel` sends SIGCONT. SIGKILL would skip its `EXIT` trap, and sites can forbid ptrace.
No signal can separate the trap's commands from those lines: a script whose trap cleans up and exits needs the SIGTERM, and shows the same signal masks.

## Test

Case `slurm-superseded-script-cancels-successor`, which is expected to fail.
