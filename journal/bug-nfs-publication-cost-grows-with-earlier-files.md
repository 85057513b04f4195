# Nfs publication cost grows with earlier files

## Found by

Tester of real models.

## Symptom

On NFS, no fault. A job creates 10 files in an empty directory, at its start and again after it has published 150 files
in another directory.

Expected: about the same cost. Got: 215 KB of READDIR replies at first, and 995 KB later; 3.5 MB after 300 files in 30
directories. That is about 500 bytes per new file and earlier file, so one output of 4,096 per-rank files after 100,000
others would read some 200 GB, and no epoch starts during a publication (extrapolated).

Frequency on 4d09dfa5: 4 of 4; control 0 of 2.

## Cause

`identities/` in the staging directory keeps a marker for each published name until the job ends. `is_listed` in
publisher/src/nfs.rs confirms each absent marker by reading that whole directory, and `publish_identities` (identity.rs)
changes it between two such lookups. The marker count was observed; the call path is inferred.

## Fix

Open. The finder proposes: Spread the markers over subdirectories by key, and list once per publication
(`run_in_snapshot`). `directory-attributes/`, `directory-times/` and a generation's `markers/` also grow with the
directories that a job creates.

## Test

Case `nfs-publication-cost-grows-with-earlier-files`, which is expected to fail.
