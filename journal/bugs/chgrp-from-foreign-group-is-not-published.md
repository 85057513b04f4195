# Chgrp from foreign group is not published

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program gives its default group to a file whose group you are not in. The published file keeps its group.

## Cause

The working copy has the default group already, so the call changes nothing.

## Fix

Open. An attempt recorded each `chown` to the effective group, and published that group. This case passed, but `stat` of the
working copy shows the default group too, so a program that only preserved a file's ownership gave it to that group
(preserving-chown-exposes-foreign-group-file.md). It was undone. A fix must first let every `stat` show the foreign group, and
let a `chown` to it succeed.

## Cost

None.

## Test

Case `chgrp-from-foreign-group-is-not-published`, which is expected to fail.
