# After a restore, a directory hid the time of another process's new entry

## Found by

The tester of the fix of `restore-hides-time-of-renamed-directory`, which caused it. No release has it.

## Symptom

The program renamed a directory or changed its mode, another process created a file there, and a node failed. The directory then showed
its old modification time, so a program that polls that time missed the file.

## Cause

A new generation took the time from the directory's attributes marker, which only the job's own changes expire.

## Fix

That fix is reverted: a new generation takes the published directory's time. Without a restore, the directory still showed its old time, and so did
every directory in which the program had created a file.

Showing the later of the two times would report each publication as a change. So the publisher records the time that it leaves in each directory, and
any other time is another process's. The working copy takes that over at the next call with its path, and the job's end keeps it. This costs two markers
per changed directory and epoch. An entry that is added while an epoch changes the same directory counts as the publisher's.
Case: `directory-hides-time-of-outside-entry`.

## Cost

`restore-hides-time-of-renamed-directory` is open again.

## Test

The case `restore-hides-outside-change-of-directory-time`.
