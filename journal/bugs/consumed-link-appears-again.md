# A consumed new file appears again on NFS

## Found by

The developer of [the fix for rewrites](consumed-rewrite-appears-again.md).

## Symptom

The publishing node dies directly after it has linked a new file, and a consumer removes that before the recovery. The successor publishes it again.

## Cause

Without `RENAME_NOREPLACE`, the `link` is not atomic with the removal of the temporary name, which is its record.

## Fix

Open. Taking a later `st_ctime` of the prepared file for proof of the link was built and run, and passed the case. With a publisher that died just before
its `link`, and a `chmod -R` before the recovery, the file was then never published, with status 0. Repeating the step is the side that loses nothing.

## Cost

None.

## Test

The case `consumed-link-appears-again`, which is expected to fail.
