# Preserving chown exposes foreign group file

## Found by

Tester of the fixes of publication, renamed directories, locks and groups.

## Symptom

A file has mode 640 and the group 3000, of which the user is no member. The program updates it and preserves its ownership with
`chown(path, st_uid, st_gid)`, or uses `chgrp --reference` with a new file of the same setgid directory, or makes a `chown` to another
user that fails with `EPERM`. In a plain run, all three files keep the group 3000.

Got: all are published with the default group 100, whose members can now read them, while the group 3000 no longer can. Every time.
The control uses a group of the user and passes. A regression of b671ad00: the build before it keeps the group; 4d09dfa5 does not.

Remainders of that fix, which the case does not show: after `cp -p own delivery/file`, and after `chgrp 100 file; mv file other`, the
file keeps the group 3000, where a plain run gives it 100.

## Cause

`stat` of a working copy shows the default group instead of the foreign one. `record_default_group` in
`crates/node/staging/src/explicit_groups.rs` takes the program's echo of that value for a change. It also writes its marker before the
call, whatever that returns.

## Fix

That change is undone, so `chgrp-from-foreign-group-is-not-published` is open again.

## Test

Case `preserving-chown-exposes-foreign-group-file`.
