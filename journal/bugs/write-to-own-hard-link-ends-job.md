# A write to a hard link that the job had made ended it

## Found by

The list of known issues.

## Symptom

The program links a file, and writes one name. The job ends with status 1 or 2. A `chmod` reached only one name, silently.

## Cause

Such a link is a copy. [The earlier fix](own-hard-link-misses-later-write.md) only compared the copies.

## Fix

`copied_links/holders.rs`. The changed name becomes the holder. The other staged names get a copy before each seal and before any call on one of them.
An unstaged holder needs an image to roll it back, and `unstaged_members.rs` finds it again after a restore. The comparisons stay as the guard for groups without a holder;
docs/output.md lists them.

The first version also redirected every open to the holder, which covered more programs. A tester found five silent regressions of that, so it was undone.

Cost, counted: one more lookup per `stat` of a staged file and per staged removal, and one whole copy per name and epoch with a write.

## Test

The cases `write-to-own-hard-link-ends-job` and `write-to-hard-link-ends-regions-job`. Three variants of `own-hard-link-misses-later-write`, and one of a unit test,
required the stop; they now require the plain result.
