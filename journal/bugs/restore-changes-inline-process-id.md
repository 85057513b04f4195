# A restore changes the result of an inline `getpid`

## Found by

The list of known issues; reproduced by a developer.

## Symptom

The id differs from that before the restore. `getpid` of libc keeps it.

## Cause

Ids are translated in libc's functions. The kernel gives a chosen id only in a PID namespace or with a capability.

## Fix

Open; nothing was built.

## Test

Case `restore-changes-inline-process-id`, which is expected to fail.
