# `--continue` prefers an edit to a later change of the launch directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The user edits a published file, and then continues in a launch directory that was prepared earlier. The job reads the edit
instead of the prepared input.

## Cause

A `cd` leaves no time on the file system.

## Fix

The job [stops if both versions have changed](continue-reads-touched-input.md), in either order.

## Cost

None.

## Test

Case `continue-prefers-edit-to-later-launch-directory`.
