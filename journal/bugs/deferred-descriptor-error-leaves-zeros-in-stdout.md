# A deferred error of one descriptor left zeros in stdout

## Found by

Tester of fixes.

## Symptom

A file system accepted and dropped one write to stdout, and reported `EDQUOT` at the next `fsync` of that descriptor.
The file had zeros, and the status was 0.

## Cause

`write_text` wrote through the inherited description, and synchronized only its private one.

## Fix

It synchronizes both, and writes the batch again after an error of either.

## Cost

A second `fdatasync` per batch, which finds no dirty data.

## Test

Case `deferred-descriptor-error-leaves-zeros-in-stdout`.
