# Chgrp of a directory from a foreign group is not published

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program gives its default group to a directory whose group you are not in. The published directory keeps its group.

## Cause

Its working copy has the default group already, and only the change of an existing regular file records that call.

## Fix

Open, and not attempted.

## Cost

None.

## Test

Case `chgrp-of-directory-from-foreign-group-is-not-published`, which is expected to fail.
