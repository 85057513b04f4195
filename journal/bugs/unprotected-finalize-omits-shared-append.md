# A shared APPEND was incomplete after `respare_finalize`

## Found by

Tester of the parent fix.

## Symptom

Under `mpiexec`, a rename at the end of the program, or `_exit`, lost the records that only some ranks had written.

## Cause

The fix of a split record had moved their appending to an exit handler.

## Fix

The last writer to finalize appends the records, and keeps them. A rank that joins one later replaces those bytes. The exit
handler only removes the hidden directory.

## Cost

After `_exit` that directory stays until the next run.

## Test

Case `unprotected-finalize-omits-shared-append`.
