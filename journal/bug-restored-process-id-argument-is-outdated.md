# A process id in a restored program's arguments is out of date

## Found by

Journal; reproduced by a developer.

## Symptom

With regions, `sh -c 'model $$'` passes the first generation's id after a restore. It names no process, or another one.

## Cause

The program is executed again with its first arguments, and only the members of its tree translate ids.

## Fix

Open. An argument does not say whether it is an id, so the program would need the members' translation.

## Test

Case `restored-process-id-argument-is-outdated`.
