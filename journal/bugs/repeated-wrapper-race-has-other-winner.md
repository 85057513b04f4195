# A repeated wrapper elects another rank

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

`if mkdir elected` succeeded on rank 0 in the first run and on rank 1 after a restore, since nothing ordered the
repeated calls. 0ff85c6 has it too.

## Fix

The first cut records the ranks whose every exclusive creation of a name found a new entry. When such a rank repeats the
call, it waits until the name has been created.

Left: a race that the kernel decided because both agents had found the name absent, a test that precedes the creation,
and names in temporary directories.

## Cost

If the winner does not repeat its creation, or waits for a lock that the loser holds, a restore takes 5 s longer.

## Test

Case `repeated-wrapper-race-has-other-winner`.
