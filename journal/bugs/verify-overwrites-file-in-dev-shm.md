# Verify overwrites file in dev shm

## Found by

Tester of upgrades and verify.

## Symptom

The program overwrites, updates or removes an existing file in /dev/shm or in $XDG_CACHE_HOME (~/.cache) under `respare
verify`.

Expected: the earlier content returns, as in $TMPDIR. Got: it is lost, no copy is kept, and the next run reads the
changed file. The report lists it only as not compared.

Frequency on 4d09dfa5: 3 of 3; control 0 of 3.

## Cause

node/staging/src, find_user_path returns only temporary paths and those of --unprotected-directory, so originals.rs,
save_originals skips the other unstaged directories.

## Fix

`find_user_path` also returns every path at which images save files.

## Cost

`verify` copies the existing files that a run changes in `/dev/shm`, `/run` and the caches.

## Test

Case `verify-overwrites-file-in-dev-shm`.
