# A replaced input of equal length and time was ignored

## Found by
Tester of the operator's tools.

## Symptom
A chain's script moved the next of several files from one archive to an input's name, and `--continue` read the published file instead.
Release 0.3.0 was not affected.

## Cause
The fix of `continue-prefers-input-by-ctime.md` compared only lengths and modification times.

## Fix
If the input's inode number or `st_ctime` differs from the record, the hash of its content decides.

## Cost
After `chmod` or `cp -a`, each node that uses a replaced input reads it once; not measured.

## Test
The case `continue-ignores-replaced-input-of-equal-time`.
