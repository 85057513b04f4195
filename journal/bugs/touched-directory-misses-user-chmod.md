# The program missed the user's `chmod` of a directory

## Found by

Tester of the parent fix.

## Symptom

Its own later `chmod g+s` made a private directory readable again.

## Cause

The working copy of a directory kept its first mode.

## Fix

A call on the directory first takes the group's and others' permissions from the published one, unless the program has an
unpublished change of its attributes.

Left: after `touch .`, the launch directory shows the time and link count of its working copy.

## Cost

Two lookups per call on a staged directory. Not measured.

## Test

Case `touched-directory-misses-user-chmod`.
