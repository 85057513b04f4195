# A log that is compressed before its publication ends the job

## Found by

The developer of [the fix for renamed logs](log-moved-before-publication-ends-job.md).

## Symptom

The job ends with status 1.

## Cause

The saved patch has no file to apply to.

## Fix

If the search for the moved file fails, and the program has only appended with `O_APPEND` and has closed the file, a marker records how many
bytes have gone with it. The log's last step then publishes the rest as a new file, with a warning. If the program has appended more since the cut, the next seal
finds the shorter file and rolls the job back. The same holds for an emptied log.

Left: a log that is open at the cut, or extended without `O_APPEND`, whose bytes can belong at their offsets; over 256 MiB of appends.

## Cost

The search delays that publication by up to 5 s. The new file appears whole, at its last write.

## Test

The case `log-compressed-before-publication-ends-job`. A test with a crash at each fault point has passed once, and was not kept: each
of its iterations waits for the search.
