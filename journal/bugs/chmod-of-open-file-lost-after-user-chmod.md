# The program's chmod is lost after the user's

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program truncates a file of mode 600, the user runs `chmod 644`, and the program sets 600 again. The file ended with
644.

## Cause

A truncated working copy did not take over the user's mode, since the name could have another file by then. The
program's call thus changed nothing, and the publisher kept the user's mode.

## Fix

Only a name with a new identity is exempt from that refresh.

## Cost

Counted: two lookups if such a file's mode differs.

## Test

Case `chmod-of-open-file-lost-after-user-chmod`.
