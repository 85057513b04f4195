# A repeated wrapper script read the files of the resumed epoch

## Found by

Tester of files.

## Symptom

After one node failure a cycle counter was 7 for 6, so the script overwrote an earlier result with status 0.
`mv RESTART/state INPUT/` failed the job.

## Cause

Only the rank is restored. The script runs again, on files that its first run and the program have changed.

## Fix

The first initialization records each name that it looks up, and a seal keeps the original of such a name
before the job first changes it. A repeated initialization sees that record below its working copies
(`crates/node/staging/src/initialization/`). All ranks share that view, so scripts that wait for each other's
files still do.

Rejected designs: a replay of each rank's answers needs a copy of every intermediate version; hard links to
the originals change their link count and change time, and do not survive a patch; whiteouts for all later
files make each recovery as slow as the output is large; a refusal loses the job at its first failure.

Under regions the view ends when the program asks whether it resumes, since it may then open its own history
files. Ranks of the Rust API can roll back in place, without creating their first files again, so their view
ends when they join.

Left: the agent sees no read of an outside file before the
job stages one, so it keeps only outside originals up to 1 MiB. See
[larger files](repeated-wrapper-sees-later-large-outside-file.md).

## Cost

One marker per name that the initialization looks up, and per outside name that the job changes. One copy, in
the seal and kept until the job ends, of each file that the initialization has read and the job then changes.
Times not measured.

## Test

The case `repeated-wrapper-reads-later-files`. `repeated-wrapper-sees-first-files` covers listings, large
files, directories, outside paths and passed names.
