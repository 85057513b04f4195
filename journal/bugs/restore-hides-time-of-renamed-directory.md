# `restore-hides-time-of-renamed-directory`

## Found by

The developer of the fix of `directory-renamed-back-loses-time`.

## Symptom and cause

The program renames a directory, that epoch is published, and a node fails. The directory then shows the time of the publication. A
published directory gets the program's time only at the job's end, and a new generation takes the time from that directory.

## Fix

After an epoch's last step, the publisher gives each new directory the program's time. Another process's later change then sets a newer one.
Taking the time from the attributes marker instead caused `restore-hides-outside-change-of-directory-time`, and was reverted.

## Test

The case `restore-hides-time-of-renamed-directory`.
