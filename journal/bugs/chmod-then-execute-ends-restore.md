# `chmod +x model; ./model` ended the job at a restore

## Found by
Tester of a batch of fixes.

## Symptom
`Exec format error` and status 2. Release 0.3.0 is right.

## Cause
The record kept the content of an original only if it was executable or had been read. Here it was neither, so the repeated
`chmod` copied a placeholder of zeros.

## Fix
The record keeps every original that starts with the ELF magic number or `#!`. The shell reads any other script.

## Cost
A read of 4 bytes per kept original, and a copy of each such program that the job changes. Not measured.

## Test
The case `chmod-then-execute-ends-restore`.
