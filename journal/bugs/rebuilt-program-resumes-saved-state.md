# A rebuilt program resumed the saved state

## Found by

Tester of the operator's tools.

## Symptom

Another result with status 0.

## Cause

Each generation executed the program by its path.

## Fix

The process that inspects the program holds it open, and ranks execute that file once the path has another inode.

For libraries, scripts and wrapped programs see rebuilt-wrapped-program-resumes-saved-state.md.

## Cost

One descriptor per program.

## Test

The case `rebuilt-program-resumes-saved-state`.
