# Remount in last epoch hides staged file

## Found by

Tester of files.

## Symptom

The shared file system is unmounted lazily while the agent serves the rank's last file call, after its check of the
mount, and is mounted again before the program ends.

Expected: `forcing=7`, from the rank's own unpublished file. Got: `fopen` gives no file, and the job succeeds with
`forcing=0`.

Frequency on 4d09dfa5: 4 of 4; control 0 of 3.

## Cause

`execute_command` in crates/node/staging/src/server.rs calls `check_mount` only for a seal that is not final, and
`serve_call` only before the call.

## Fix

`check_mount` also runs before the final seal. See [file-errors-design.md](../file-errors-design.md).

## Cost

One lookup per worker and job.

## Test

The case `remount-in-last-epoch-hides-staged-file`.
