# Restored windows reach another window

## Found by

Tester of MPI.

## Symptom

With Intel MPI, puts and gets reached the memory of another window after a restore, with status 0.

## Cause

A restore created the windows in the order of hashed communicator ids. Intel MPI addresses a remote window by its local
index, which then differed among the members.

## Fix

Each window gets an ordinal at its creation, the maximum over its members, and a restore follows it. Where only some
members have freed an older window, the others create temporary placeholder windows, so the indexes are equal again.

## Cost

One `MPI_Allreduce` per created or restored window. Not measured.

## Test

Case `windows-recreated-in-another-order`. `freed-window-shifts-restored-windows` covers freed windows.
