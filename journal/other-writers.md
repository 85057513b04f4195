# Files that another process changes

## The problem
The publisher protected only files that the program had opened with `O_APPEND`, and compared only lengths. It replaced a file that the
program had truncated, renamed over or removed without a look at it, so lines that were added between the program's call and its
publication vanished. Its rename also detached the other writer's descriptor, as did the copy with which a successor fences a failed
publisher. In the other direction, a working copy hid the user's edit until the next epoch, and a program that read it and rewrote the
file lost that edit.

## Which file may be overwritten
| Option | Finding |
|---|---|
| Compare the file's time with that of the program's call | The clocks of two file servers differ. |
| Compare checksums | It reads every old restart once more. |
| **Compare length and time with the revisions that the job knows** | Those are the one that the program changed, the one that it last discarded, and those that the epoch creates. No clock is compared with another. |

The price is that `touch` counts as a change. Only the owner of a file can set its time, so for another user's file the length decides.
A check and a rename are not atomic, so the publisher keeps a link to the old file across the rename and checks it again. A new file is
created with `RENAME_NOREPLACE` or a link, which fail if the name exists.

## Descriptors of other writers
| Option | Finding |
|---|---|
| Update every file in place, as the plain program does | Worker 0 would write every restart a second time. |
| Keep all replaced files until the job ends | It doubles the disk space of restarts. |
| **Ask the kernel with a read lease** | It is refused exactly if some process has the file open for writing; only then is the file updated in place. |

NFS grants a lease only with a delegation, so its answer says nothing. Without an answer, files of up to 1 MiB are updated in place.
Longer ones that are only extended were already. A lease sends `SIGIO` when it is broken, which would kill the agent, so the signal is `SIGURG`.

## A publisher that fails in a file
No write through an open descriptor can be fenced, and `O_APPEND` makes a late one a duplicate. The copy therefore stays, unless a
`flock` shows that the publisher on the same host has ended. The old file is kept, and is checked at each later publication. Its length
cannot tell another writer's line from the fenced publisher's late write, so the successor stores the bytes that this write may add.

A successor used to take any equal bytes at the end of a file for its predecessor's. It now does so only for a file that has an intent, or the
time that the finished change sets.

## Edits by the user
The marker of a working copy's origin now advances with each seal and names the epoch, so any node can tell an edit from a publication that
is pending. Each lookup of a working copy compares the two, which costs one `lstat` and one `readlink`. An unchanged copy is refreshed.

A descriptor makes no lookup. Refreshing all open files at every call would cost one request to the server per file and call, and refreshing
at the cut is an epoch late, so a cut refuses it. A rank that opens a file, misses an edit and closes it between two cuts is not refused: every
loop that polls a control file does so now and then, and is then merely earlier than the edit.

## Renamed inputs
A mapping gives no descriptor to compare with, and an image turns a renamed input into a private file. So the holder leaves a marker at its
cut, which survives rollbacks, and the writer is refused. After a rollback nothing can tell when the holder has closed the file, so the
marker then stays to the job's end.
