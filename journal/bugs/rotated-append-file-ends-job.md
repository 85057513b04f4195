# Keeping a renamed `AppendFile` while a step opens its name again ends the job (open)

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

Status 2 at the next checkpoint, with the file's name.

## Fix

Open; nothing was built. A new process has only the handles of `create_state`. The second handle is unregistered state, so accepting
the cut would lose that handle's later lines after a restore.

## Test

Case `rotated-append-file-ends-job`, which is expected to fail.
