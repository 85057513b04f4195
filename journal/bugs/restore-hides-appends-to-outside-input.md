# A wrapper's descriptor missed appends to an outside input

## Found by

A tester of the fix of `repeated-wrapper-reads-newer-outside-file`, which caused it.

## Symptom and cause

After a restore, `exec 7< ../list; ./model; cat <&7` omitted another process's appends, with status 0. The descriptor stayed
on the copy of the first version.

## Fix

A file that has kept its inode and has only grown is not redirected, as before that fix.

Left: a repeated script that reads such a file before the program sees the appended bytes. A held descriptor of a file that
was edited in place keeps the first version.

## Cost

Each repeated lookup of a grown file compares it with its copy. Not measured.

## Test

Case `restore-hides-appends-to-outside-input`.
