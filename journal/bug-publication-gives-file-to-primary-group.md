# Publication gives file to primary group

## Found by

Tester of outside interfaces and permissions.

## Symptom

the user rewrites an own file of mode 640, or creates one in a setgid directory, whose group the user is not a member of
(a delivery directory, or a project that the user has left). No failure.

Expected: the files keep that group, as under mpiexec. Got: status 0, no warning, and the user's primary group with mode
640. All members of that group, often every user, can read them, and the intended group cannot.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/attributes.rs, Attributes::apply, tolerates the refused fchown and still applies the group's
permissions; copy_inherited_attributes ignores the same error for a staged directory.

## Fix

Open. The finder proposes: if the group cannot be set, update the existing file in place, and create a new one's copy in
the target directory, where it inherits the group. Otherwise remove the group's permissions and warn.

## Test

Case `publication-gives-file-to-primary-group`, which is expected to fail.
