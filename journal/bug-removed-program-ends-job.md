# A removed program ended the job at the next failure

## Found by

Tester of the command fixes.

## Symptom

After `make clean` and a node failure, status 2: "cannot start a rank".

## Cause

The held program was executed only if another file had its path.

## Fix

With regions, it is also executed if the path is absent. With images the job still ends with status 2. Failed attempt:
executing the held file there too, with " (deleted)" stripped from the path in the process digest. The rank starts, but
the restore opens the mapped program by its path, and must use the held file as well.

## Cost

None.

## Test

The case `removed-program-ends-job`, whose half with images is expected to fail.
