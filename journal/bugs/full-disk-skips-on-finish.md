# Full disk skips on finish

## Found by

Tester of the operator's tools.

## Symptom

The quota stays exhausted for `--unrecoverable-timeout`, and the job ends with status 1.

Promise: K12, and docs/getting-started.md: the command "also starts ... after an error". The lines after `srun` would run, and they are what
sends a mail or frees the space.

Expected: `--on-finish` starts with `RESPARE_EXIT_STATUS=1`. Got: a log line "cannot start --on-finish: ... Disk quota exceeded", and no start.

Frequency: 2 of 2; control 0 of 1. 4d09dfa5 has it too.

## Cause

cli/src/finish_command.rs, `claim_finish_command`: the claim needs a new file with content in the job directory, and has one attempt. That is
so even where no other process can start the command: on one host, or when every agent has reported its exit to the launcher. A claim by a
rename or a link of a file from the job's start would need no space.

## Fix

If the claim fails for lack of space, the launcher starts the command without one, provided that no agent is alive and none has claimed it. An agent
never waits for space to claim it, so that it cannot run twice. It costs nothing otherwise. After the loss of the batch host, a full disk still skips the command.

## Test

Case `full-disk-skips-on-finish`.
