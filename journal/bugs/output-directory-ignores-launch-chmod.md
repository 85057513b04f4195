# With `--output-directory`, `chmod .` is ignored

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

The call succeeds, and `stat` shows the old mode.

## Cause

The launch directory must not change with that option, and no staged mode replaces its own.

## Fix

Showing the mode of the working copy is not enough, because a rollback discards that copy. The mode is therefore sealed like any other. The
publisher writes it only to the directory's attributes marker, from which later generations read it.

## Test

The case `output-directory-ignores-launch-chmod`.
