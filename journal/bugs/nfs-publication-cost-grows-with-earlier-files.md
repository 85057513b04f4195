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

The identities of published names are in a logarithmic number of tables (`publisher/src/identity_tables.rs`); see
[staging-footprint-design.md](../staging-footprint-design.md).

## Cost

One synced file per publication with a new name, in place of a link and a rename per name. Each agent caches about 50 bytes per
published name. Counted.

## Test

Case `nfs-publication-cost-grows-with-earlier-files`, and `reader_follows_random_publications_in_a_logarithmic_number_of_files`.
