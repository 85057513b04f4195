# Times of two file servers were compared

## Found by
Review of the code.

## Symptom
Found by reading: a late completion could skip a file on a server whose clock is ahead.

## Cause
It compared the file's time with the plan's.

## Fix
A known revision is never taken for another writer's. For the reads at a cut, see
`nfs-overwrite-read-loses-other-hosts-records.md`.

Left: If a second file server's clock differs, a late completion can misjudge a symbolic link, and an epoch can fall back to the
weaker order.

## Cost
None.

## Test
None for the clocks.
