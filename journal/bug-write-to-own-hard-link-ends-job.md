# A write to a hard link that the job had made ended it

## Found by

The list of known issues.

## Symptom

The program links a file, or moves in one of two links, and writes one name. The job ends with status 1 or 2. A `chmod` reached only one name, silently.

## Cause

Such a link is a copy. [The earlier fix](bug-own-hard-link-misses-later-write.md) only compared the copies.

## Fix

`copied_links/holders.rs`. The first change chooses a holder, to which all opens are redirected. The other names get a copy before each seal and each change of
the group's names. An unstaged name is always the holder, which needs an image to roll it back. `unstaged_members.rs` finds it again after a restore.
The comparisons stay as the guard for groups without a holder; docs/output.md lists them.

108 random programs of 26 calls by two ranks, with kills, were compared with `mpiexec` during the work. None had wrong content. 7 of the last 60 stopped: one cause is fixed, and the others had
two unstaged copies or an open staged name.

Cost, counted: one more lookup per `stat` of a staged file and per staged removal, and one whole copy per name and epoch with a write.

## Test

The cases `write-to-own-hard-link-ends-job`, `write-to-hard-link-ends-regions-job` and `write-to-moved-hard-link-ends-job`. Five variants of `own-hard-link-misses-later-write` and `moved-temporary-hard-link-split`,
and one of a unit test, required the stop; they now require the plain result.
