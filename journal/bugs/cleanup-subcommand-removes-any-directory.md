# `respare cleanup` removed any directory

## Found by

Review of file errors.

## Symptom

`respare clean` suggested `respare cleanup`, which deleted its argument recursively.

## Cause

The internal subcommand trusted its argument, and clap suggests and completes hidden subcommands.

## Fix

It requires a marker that its parent writes. Internal subcommands have a parser of their own.

## Cost

None.

## Test

The case `cleanup-subcommand-removes-any-directory`.
