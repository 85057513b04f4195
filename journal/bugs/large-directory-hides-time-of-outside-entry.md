# A large directory hides the time of another process's entry

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

As in [publication-hides-time-of-outside-entry.md](publication-hides-time-of-outside-entry.md), for a directory
of over 128 KiB.

## Cause

Such a directory was not listed, to save time.

## Fix

The limit is removed.

## Cost

Each publication lists each directory that it changes once or twice, whatever its size. Not measured.

## Test

Case `large-directory-hides-time-of-outside-entry`.
