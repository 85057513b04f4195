# A trailing slash or dot was ignored

## Found by

Tester of files.

## Symptom

`rename("result", "archive/")` overwrote the file `archive`, and `rm -f data/` removed the file `data`.

## Cause

`Path::iter` drops a trailing `/` and `/.`. Only `open` and `stat` looked at the suffix, and only for an existing entry.

## Fix

`path_suffix.rs` applies the kernel's rules to both paths of every call. A final `.` is resolved as a component, also at
the end of a link's target.

## Cost

None.

## Test

Case `trailing-slash-ignored`.
