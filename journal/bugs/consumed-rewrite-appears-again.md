# A consumed file appears again after the loss of its publisher

## Found by

Review of the code; reproduced by a developer.

## Symptom

The publishing node dies after the last write of a rewrite in place, and a consumer takes the file before the recovery. The
successor publishes it again.

## Cause

Neither that write, nor the `link` that creates a file on NFS and Lustre, is atomic with a record of it.

## Fix

From the truncation until its record, a rewrite in place keeps a link to the file in the work directory, with the checksum of the new
content. A successor that finds that content knows that the step has published its name, whether the consumer has moved or removed the
file. Any other content, or no link, repeats the step as before.

Left: [a new file on NFS and Lustre](consumed-link-appears-again.md), and a rewrite to no bytes, whose truncation is its last write.

## Cost

A marker, a link and their removals per rewrite in place; not measured. `gzip` refuses the file while it is rewritten, and after a
failure in that time until the recovery.

## Test

The case `consumed-rewrite-appears-again`.
