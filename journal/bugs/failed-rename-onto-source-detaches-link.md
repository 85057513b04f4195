# A failed rename onto a source detaches its link

## Found by

Tester of the late fixes of files.

## Symptom

The program hard-links a file of an `--unprotected-directory` into the launch directory. A rename onto that file fails (`mv -n`, or a missing source), and
the program then appends to the file. docs/output.md promises that the link gets a new copy at its next use. Got: status 0, and the link lacks the append.
Every time. `mv -b` with a write to the backup does the same. The control omits the rename and passes. 4d09dfa5 and the build before these fixes, whose
links follow no source, miss the write too.

## Cause

Since ab322801, `check_source_call` in `crates/node/staging/src/copied_links/unprotected_sources.rs` removes the source's markers before the kernel
has decided the rename or removal, and ignores `RENAME_NOREPLACE` and `RENAME_EXCHANGE`.

## Fix

A rename whose source is missing, or that has `RENAME_NOREPLACE` and an existing target, leaves the markers alone.

Left: a rename that fails for another reason, such as `EACCES`, and `RENAME_EXCHANGE` still detach the link.

## Test

Case `failed-rename-onto-source-detaches-link`.
