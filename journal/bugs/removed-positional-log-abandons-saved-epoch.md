# A removed log without O_APPEND cost the last saved epoch

## Found by

The developer of [the fix for appended logs](removed-log-abandons-saved-epoch.md).

## Symptom

After a kill, the user moved a log away that the program extends by a seek to its end, as Fortran does. The next job started from
the restart before the last saved one.

## Cause

Only `O_APPEND` proved that a change keeps the old bytes of its first block.

## Fix

The journal proves it too, if it has no overwrite of that file. A file that was open at the previous cut and is closed in this
epoch stays excluded: it can be a restart that the epoch completes, and names in a pointer.

## Cost

One pass over the journal per removed file, in a late publication.

## Test

The case `removed-positional-log-abandons-saved-epoch`.
