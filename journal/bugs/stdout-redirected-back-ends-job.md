# Pointing a redirected stdout back at its pipe ended the job under regions

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

Status 2 at the next checkpoint. A cut could save only a staged name or `/dev/null` for the stream.

## Fix

Such a stream is saved as `/dev/stdout`, and a restore opens the new process's pipe for it.

Left: a redirected stream that then leads to the original stderr, another pipe or an unstaged file is still refused.

## Cost

None.

## Test

Case `stdout-redirected-back-ends-job`.
