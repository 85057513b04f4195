# A process id in a restored program's arguments is out of date

## Found by

Journal; reproduced by a developer.

## Symptom

With regions, `sh -c 'model $$'` passes the first generation's id after a restore. It names no process, or another one.

## Cause

The program is executed again with its first arguments, and only the members of its tree translate ids.

## Fix

Open; an attempt was undone. It replaced an argument that equalled the parent's id by the new parent's id, and the case passed. But a program that keeps that argument
as a value, as for a seed, then got another value after a restore, which it does not today. An argument does not say whether it is an id, so the program would
need the members' translation of all calls with ids. That was not built.

## Test

Case `restored-process-id-argument-is-outdated`.
