# A link of an absent temporary file gave `EEXIST`

## Found by

A developer's random test of links.

## Symptom

`link` of an absent unstaged file to an existing staged name gave `EEXIST` instead of `ENOENT`.

## Cause

`move_or_link` looked up only a staged source before the target.

## Fix

It looks up an unstaged one too. Cost: one `lstat` before that error.

## Test

Case `link-of-absent-temporary-file-gives-eexist`.
