# A restore killed the writer of the rank's input pipe

## Found by

Tester of images.

## Symptom

With `set -o pipefail; zcat input.gz | ./model` the job ended with status 141.

## Cause

The restore closed the inherited pipe unread.

## Fix

It first reads to its end each inherited pipe whose saved counterpart had no writer. Left: a pipe that the
program had closed before the cut.

## Cost

A restore waits for the repeated writer.

## Test

The case `restore-breaks-wrapper-input-pipe`.
