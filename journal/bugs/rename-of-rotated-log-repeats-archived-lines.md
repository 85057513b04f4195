# Rename of rotated log repeats archived lines

## Found by

Tester of fixes.

## Symptom

The user empties or moves a closed log that has unpublished appends, and the program renames it or its directory before
the next epoch. The renamed log repeats all archived lines, with status 0. For an emptied log, the fix of move-of-
closed-log-ends-job had turned a stop into this.

## Cause

`apply_edit` let the rename use the working copy, and left the check to the seal. That checks only a change of the same
name, and found a removal there.

## Fix

A call that reads or renames such a copy records that, and the next seal of its worker fails the round, so the job rolls
back. See [the design](../outside-edits-design.md).

## Cost

The work since the last saved epoch.

## Test

Case `rename-of-rotated-log-repeats-archived-lines`.
