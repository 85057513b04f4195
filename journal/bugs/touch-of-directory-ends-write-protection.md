# A touch of a directory ends the user's write protection

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The user runs `chmod a-w` on a published directory, and the program sets its time. The program could then remove its
files, and the directory became writable.

## Cause

The agent could not tell that call from a `chmod`, and the publisher always gave a directory the owner's permissions.

## Fix

The preloaded library marks a change of the mode (`MODE_CHANGE_FLAG`). Only that ends the protection, and it makes the
user's mode the base of the sealed change. The publisher keeps missing owner's permissions if the change has not touched
them.

## Cost

Counted: one lookup per change of a directory's attributes.

## Test

Case `touch-of-directory-ends-write-protection`.
