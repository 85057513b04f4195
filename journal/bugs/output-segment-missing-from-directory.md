# A file from an output path was missing from its directory

## Found by

Tester of the C, Fortran and Rust APIs.

## Symptom

A rename of the directory left the file behind, and a listing lacked it.

## Cause

A segment joined its directory only at a seal, or at a call on its own name.

## Fix

Markers list the entries with segments, and a listing attaches them.

## Cost

One marker per name and epoch, and one lookup per listing. Not measured.

## Test

The case `output-segment-missing-from-directory`.
