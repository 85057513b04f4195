# `wrapper-manifest-lists-unpublished-name` (open)

## Found by

Tester of the wrapper fixes.

## Symptom and cause

- Class: WRONG (status 0). Priority: P0. REGRESSION: 0ff85c6 is right; by the code, it comes from 1c273dd. Promises: B11, G2, G3.
- Trigger: images (the default), one node kill. Wrapper: `model result.$$ && md5sum result.* > manifest`.
- Expected: the manifest names the published file. Got: it names result.NEW_PID, which never exists; the file is published as result.FIRST_PID. An index or a link that is made from a listing should be affected alike (not run).
- Cause: `apply_new_names` (staging/src/initialization/aliases.rs) shows the new name in the wrapper's listings, but publication keeps the first name.
- Frequency: 2 of 2 on e587fcc, 0 of 2 on 0ff85c6. Control (no kill): right.
- Possible fix: publish an aliased entry under its new name in the final epoch, or list the first names again (which reopens wrapper-glob-misses-aliased-names).

## Fix

None has been attempted.

## Test

Case `wrapper-manifest-lists-unpublished-name`, which is expected to fail.
