# Chgrp from foreign group is not published

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The program gives its default group to a file whose group you are not in. The published file keeps its group.

## Cause

The working copy has the default group already, so the call changes nothing.

## Fix

A `chown` to the effective group leaves a marker if the published file has another group. The seal then sets a flag in the
change's mode, with which the publisher does not keep the foreign group.

Left: a directory, a new file of a setgid directory, and a file that is renamed in that epoch
(`chgrp-of-directory-from-foreign-group-is-not-published`).

## Cost

Counted: one lookup per sealed file whose published group is not the default one. A plan's mode has one more bit, which plans of
earlier releases lack.

## Test

Case `chgrp-from-foreign-group-is-not-published`.
