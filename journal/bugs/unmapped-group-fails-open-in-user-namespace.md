# Unmapped group fails open in user namespace

## Found by

Tester of outside interfaces and permissions.

## Symptom

respare runs in an unprivileged user namespace that maps only the primary group. The program opens an existing file for
writing that has one of the user's supplementary groups, such as a project's.

Expected: the append succeeds, as it does in that namespace without respare. Got: open fails with EINVAL. A program that
checks it ends; this one continues, and the job has status 0 without the line.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/publisher/src/attributes.rs, Attributes::apply, tolerates only EPERM from fchown. The kernel shows an unmapped
group as 65534, and fchown to it gives EINVAL (inferred).

## Fix

See [publication-gives-file-to-primary-group.md](publication-gives-file-to-primary-group.md).

## Cost

Such files are updated in place.

## Test

Case `unmapped-group-fails-open-in-user-namespace`.
