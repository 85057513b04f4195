# A restore changed the order of a listing on tmpfs

## Found by

Tester of images.

## Symptom

An unsorted listing differed from that of a run without failures.

## Cause

tmpfs lists by age, and a restore created entries by name.

## Fix

A cut records the order of the rank's entries, and a restore renames them into it. Each entry has its index in the listing of the
whole directory, and the ranks gather those at a restore, so the order among different ranks' entries is kept too.

## Cost

One listing per such directory and cut, and one allgather per restore with scratch files.

## Test

The case `scratch-directory-order-changes`.
