# A creation discarded a file that the program never saw

## Found by

Tester of files.

## Symptom

The program removed a command file, and the user wrote it again before that removal was published. The next `open` with
`O_CREAT` read an empty file, and the user's was lost.

## Cause

Every creation recorded the published revision as discarded, and a whiteout hid a new file until its removal was
published.

## Fix

Only `O_TRUNC`, a removal and a replacing rename record a discard. A removal also records the checksum of a file of up
to 64 KiB. If the published file later no longer starts with those bytes, it is a new file, and the whiteout goes.
Otherwise an `open` is a conflict with status 1, since showing an appended file would repeat the first command.

## Cost

The removal of a published file of up to 64 KiB reads it and writes one marker; not measured.

## Test

Case `create-over-whiteout-discards-user-file`.
