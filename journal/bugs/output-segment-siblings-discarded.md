# A file beside an output path was deleted

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

`PATH.idx` was lost, with status 0.

## Cause

The seal removed the directory of the segments.

## Fix

Such a file becomes a segment of `NAME.idx` at the cut. Any other file with content, and one beside a shared
path before the last epoch, ends the job with status 2.

## Cost

Two listings per name and epoch. Not measured.

## Test

The case `output-segment-siblings-discarded`.
