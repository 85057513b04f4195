# `chmod 555 .` was not enforced after a restore

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The program could create and remove entries again, and saw mode 755. A published directory keeps its owner's permissions until the job
ends. A new generation read the program's mode from the marker of each directory but the launch directory.

## Fix

A change of its entries and an inspection read that marker too.

## Cost

One `readlink` per such call; not measured.

## Test

Case `restore-forgets-read-only-launch-directory`.
