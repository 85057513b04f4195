# Chgrp from foreign group is not published

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program gives its default group to a file whose group you are not in.

## Cause

The working copy has the default group already, so the call changes nothing.

## Fix

Open, and not attempted. A sealed change has no field for it.

## Cost

None.

## Test

Case `chgrp-from-foreign-group-is-not-published`, which is expected to fail.
