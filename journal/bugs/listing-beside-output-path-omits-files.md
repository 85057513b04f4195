# A listing of an output path's directory omits the files beside the name

## Found by

Journal; reproduced by a developer.

## Symptom

A file that the program has created beside the path is not listed there.

## Cause

`siblings.rs` redirects the entries of a segment's directory, but not that directory itself.

## Fix

Open. A listing of the name's directory instead would omit the path itself, so it needs a view of both.

## Test

Case `listing-beside-output-path-omits-files`.
