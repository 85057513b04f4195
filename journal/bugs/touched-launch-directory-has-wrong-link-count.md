# After `touch .`, the launch directory showed a wrong link count and time

## Found by

The developer of an earlier fix, as its remainder.

## Symptom

Its link count lacked the published subdirectories, and its time did not follow other processes' new files.

## Cause

`stat` was answered with the working copy alone.

## Fix

The reply has the link count of the published directory plus the unpublished subdirectories. It has the published directory's times
if that has changed after the working copy.

Left: a subdirectory counts until its removal is published. A time in the past or the future that the program has set stays, since
another process's change cannot be told from a publication. The link counts of other directories with unpublished changes, and of an
untouched launch directory, come from one layer; the cost below would fall on every job if they were merged too.

## Cost

Only after the program has changed an attribute of the launch directory, each `stat` of it lists the working copy. With 4,096 staged
subdirectories it took 7.7 ms instead of 0.17 ms (one run of 200 calls, on a loaded host). The reply to the preloaded library has one more field.

## Test

Cases `touched-launch-directory-has-wrong-link-count` and `touched-launch-directory-misses-new-entries`.
