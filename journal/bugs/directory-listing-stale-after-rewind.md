# An open directory showed an old listing

## Found by

Tester of files.

## Symptom

`os.listdir(descriptor)` missed a file that was created after the `open`.

## Cause

The listing was updated only at an `open`.

## Fix

`fdopendir`, `rewinddir` and `seekdir` to 0 update it too (`crates/preload/staging/src/functions/listings.rs`).

## Cost

A tree walk with `openat` and `fdopendir` lists each directory twice; not measured.

## Test

Case `directory-listing-stale-after-rewind`.
