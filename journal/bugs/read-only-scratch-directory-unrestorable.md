# A scratch file in a read-only directory could not be restored

## Found by

Tester of images.

## Symptom

An ordinary user's restore failed with EACCES.

## Cause

The directory got its mode before its entries.

## Fix

Modes are set last. The undo log makes a parent writable while it changes an entry.

## Cost

None known.

## Test

The case `read-only-scratch-directory-unrestorable`.
