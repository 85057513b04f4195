# A write in a directory that the program has made read-only fails

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

After `chmod a-w data`, the first change of an existing file in or below `data` gave `EACCES`, because its working copy
is a new entry of the staged directory. The case also showed the opposite: after a restore the staged directory was
writable again, so `unlink` removed a protected file. 0ff85c6 has both.

## Fix

The agent adds the write permission for the one call that creates, replaces or evicts such a copy. A new generation
stages the directory with the program's mode.

Left, by the code: another rank's `stat` or `chmod` of the directory during that one call can see the added permission
or be undone, and a directory that a repeated initialization has staged stays writable.

## Cost

Two `chmod` calls per such copy, and one marker lookup per staged directory; not measured.

## Test

Case `write-in-read-only-directory-gives-eacces`.
