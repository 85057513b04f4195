# A wrapper's new random name missed the rank's files

## Found by

Tester of images.

## Symptom

With `./model > partial.$$; mv partial.$$ log`, the log was empty after a node failure, with status 0.

## Cause

Only temporary paths were paired. The repeated script used a new staged name, and the restored rank the old
one.

## Fix

Each rank's created names and arguments are recorded. A name that no rank of the first run knew becomes an
alias of the closest one that this rank has yet to create again. The agent applies aliases in path
resolution, so no link is visible.

## Cost

One marker lookup per path component during a repeated initialization. Not measured.

## Test

The case `wrapper-random-name-in-staged-directory`.
