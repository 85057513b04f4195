# A consumed file appears again after the loss of its publisher

## Found by

Review of the code; reproduced by its fixer.

## Symptom

The publishing node dies after the last write of a rewrite in place, and a consumer takes the file before the recovery. The
successor publishes it again.

## Cause

Neither that write, nor the `link` that creates a file on NFS and Lustre, is atomic with a record of it.

## Fix

Open. A successor cannot tell whether the consumer has taken the old version or the new one, so skipping the step can lose a
version. For a link, a changed `st_ctime` of the prepared file was rejected as proof, by argument: the program's use of a sealed
copy and the user's `chmod -R` change it too, and a false proof would lose the file.

## Cost

None.

## Test

The case `consumed-rewrite-appears-again`, which is expected to fail.
