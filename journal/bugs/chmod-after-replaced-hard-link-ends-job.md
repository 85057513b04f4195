# A `chmod` of a hard link ends the job after the user has replaced the other name

## Found by

Tester of the fixes.

## Symptom

The program links `first` to `second`. The user replaces `first` with `sed -i`, which splits the link in a plain run. The program then only
sets the mode of `second`. There is no fault.

Promise: the job continues as under `mpiexec`. docs/output.md lists a stop for a write to a link that you have edited, but no byte is written here.

Expected: status 0. Got: status 2, `the program has written "second" after it had made the hard link`.

Frequency: every run. The control, without the edit, passes. The build before 077a6130 stops too, with status 1, so this is a remainder.

## Cause

`staging/src/copied_links.rs` `compare_members` and `holders.rs` `update_mirror` still count the user's new inode as a member, since it has kept the name's identity.

## Fix

`update_mirror` leaves a mirror with a state of its own as it is if the holder's length and time are known, whatever its mode. Cost: a listing in that situation.
Left, by reading: a change of the time, or a `chmod` of a name that was written after the link, still gives the documented stop.

## Test

Case `chmod-after-replaced-hard-link-ends-job`.
