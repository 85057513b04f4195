# A rebuilt program resumed the saved state

## Found by

Tester of the operator's tools.

## Symptom

Another result with status 0.

## Cause

Each generation executed the program by its path.

## Fix

The process that inspects the program holds it open, and ranks execute that file once the path has another inode.

Left: With regions, a rebuilt shared library, a rebuilt program behind a wrapper, or an edited script still takes effect
at the next restore. With images, a removed program ends the job there.

## Cost

One descriptor per program.

## Test

The case `rebuilt-program-resumes-saved-state`.
