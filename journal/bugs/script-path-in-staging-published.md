# A script saw its staging path as `$0`

## Found by

Tester of files.

## Symptom

A script that the job had copied made a link into `.respare`, which dangled after the job.

## Cause

The kernel passes the executed path to the interpreter.

## Fix

`enter_execve` reads the `#!` line of a staged script, and runs the interpreter with the program's path.

## Cost

Such a process has its interpreter's name in `ps`.

## Test

Case `script-path-in-staging-published`.
