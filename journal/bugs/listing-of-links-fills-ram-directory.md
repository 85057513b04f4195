# A listing of links filled the RAM directory

## Found by

Tester of fixes.

## Symptom

With 64 MiB in `/dev/shm`, `opendir` of a directory of 18,000 symbolic links failed with `ENOSPC`, and the job ended.

## Cause

Each link of a view had the absolute path of its entry as its target, for which tmpfs allocates a page from 128 bytes on.

## Fix

All links of a view have one short target.

## Cost

None.

## Test

Case `listing-of-links-fills-ram-directory`.
