# A held plugin reported an alias as its origin

## Found by

The developer of an earlier fix, as its remainder; reproduced by a developer.

## Symptom

With regions, after a rebuild and a restore, `dlopen("$ORIGIN/extension.so")` failed and `dlinfo` gave a directory in `/proc`. A
plugin for which both are optional gave another result, with status 0.

## Cause

The loader keeps the directory of the alias in a private field.

## Fix

`la_objsearch` expands `$ORIGIN` for an object that was loaded by an alias, and the staging library corrects the result of
`dlinfo`.

## Cost

One more symbol lookup per process.

## Test

Case `rebuilt-plugin-reports-alias-as-origin`.
