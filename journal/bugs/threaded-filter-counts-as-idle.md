# A command that computed on other threads was killed as idle

## Found by

Tester of fixes.

## Symptom

At the job's end, a command such as `xz -T4 restart &` was killed after 15 failure timeouts, and its file was published empty.

## Cause

`sample_process` read the state of the main thread only.

## Fix

It reads the states of all threads.

## Cost

Counted: one more file of `/proc` per thread and sample.

## Test

The case `threaded-filter-counts-as-idle`.
