# Working copy misses user chmod

## Found by

The random test of the user's changes.

## Symptom

The user changes the mode of a published file that still has a working copy. The program's `stat` shows the old mode,
and it can write a file that the user has protected.

## Cause

`refresh_entry` compared only the length and the time.

## Fix

It also takes over the permissions, unless the program has changed them since the last seal.

## Cost

None without such a change.

## Test

Case `random-calls-of-program-and-user`, seed 26.
