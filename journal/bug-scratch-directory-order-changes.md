# A restore changed the order of a listing on tmpfs

## Found by

Tester of images.

## Symptom

An unsorted listing differed from that of a run without failures.

## Cause

tmpfs lists by age, and a restore created entries by name.

## Fix

A cut records the order of the rank's entries, and a restore renames them into it. Left: the order among
different ranks' entries.

## Cost

One listing per such directory and cut, and one more barrier per restore with scratch files.

## Test

The case `scratch-directory-order-changes`.
