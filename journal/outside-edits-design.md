# An outside removal costs a rollback, not the job

## Problem

Ordinary housekeeping ended jobs: `find -exec gzip`, `mv` of a growing log, and an edit of a steering file that a rank holds open.
Listings and directory renames also trusted working copies of directories and links that the user had since changed.

## Design

- `OutputError::Outdated` fails a round as a crash does. The seal returns it for a vanished working copy, and for a change that
  builds on a published file which is gone or empty (staging/src/vanished_copies.rs). The repeated calls then meet the files as they
  are, as in a plain run in which the user was earlier. Two writers of one file stay a conflict.
- The base of a change is the published file, unless the program has replaced it, and its ancestors. A link in the place of either is a lost base too.
- A file that was held at the last seal is the exception: the rollback would restore that descriptor and repeat the write, so the job ends.
- The seal refreshes a held, unchanged copy, as `read` does. It still stops for a mapping, and for an inode that no call has seen, where an edit
  cannot be told from a replacement.
- Directory renames and listings validate the working copies below the directory, with the functions that path calls use.

Publishing only the appended bytes as a new file was rejected for the seal: offsets and lengths that the program has seen would be wrong, and
a rollback needs no new kind of change.

## Test

Case `random-calls-of-program-and-user` compares seeded calls of two ranks, and changes by the user between them, with one plain process.
The first reference was Open MPI's `mpiexec`, which once in about 200 runs exited with status 129; the cause was not found. It also covers
hard links and open descriptors. It lacks changes by the user of open files, or before a publication, whose results the manual leaves open.

## Cost

Each such removal costs the work since the last saved epoch, and counts towards the 4 crashes between two epochs. The lookups are counted in the bugs' files.

## Remainders

- A log that is moved between a seal and its publication still ends the job.
- A call with the path of a moved file that a rank holds still ends the job.
