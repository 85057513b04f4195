# Publishing in the program's order

## Problem
Each worker published the names that it owned, by a hash, in the order of their names. A model that writes a restart,
renames a pointer and removes the old restart was left with a pointer to incomplete files in 7 of 8 runs that got
SIGTERM at that moment. Three things were missing: an order across nodes, a publisher that follows it, and a way to
finish once the agents are gone.

## The order
Only the chosen option was built; the others were rejected by argument.

| Option | Finding |
|---|---|
| The agents' clocks | A close on one node and an open on another are one barrier apart, which is less than NTP's error. |
| The files' `ctime` | One server has one clock, but a tick is 4 ms or 1 s, and Lustre takes times from its clients. |
| Lamport clocks on MPI messages | Exact, but costs every message, and misses what ranks tell each other through files. |
| Exclusive creation of ticket N + 1 | Each node must catch up with all tickets: nodes times calls. |
| **The length of a shared file** | A call appends one byte. On NFS that is not atomic, but an append that has returned is seen by any that starts later, which is all that causality needs. All calls that wait at one agent share a ticket. |

The preloaded library now also reports the close of a written file. Writes through a descriptor have no ticket, so a
file that stays open is placed by its modification time among the times of the tickets. My first rule, "at its close",
was wrong: a model that syncs a file, creates a marker and closes the file at its end would publish the marker first.

An epoch has one change per name, so sorting by the last change is not enough either. With two restart cycles in one
epoch, the removal of restart 0 sorts before the only restart that is published. Keeping every intermediate version
would be exact, but holds each scratch file until the epoch ends. Instead a removal waits for whatever has superseded the
versions that were complete before it. A name that is removed and made again, as a "ready" marker is, gets two steps.
That left two overwrites of the same files in one epoch wrong. publishing-versions.md replaces this order, which now
serves only an epoch with too many versions.

A file that the program has replaced by a rename could be published as a patch in place, if few blocks differed. That is
not atomic, so it is now always replaced.

## The publisher
| Option | Finding |
|---|---|
| All workers, with a barrier between dependent changes | One network round per dependency, and nobody can finish after a kill. |
| All changes in worker 0's record | Its shard would hold up to 4 MiB of each worker. |
| **Plan files, applied by worker 0** | Chosen. Sealing and verifying stay parallel. One node makes the renames, and writes the patches. |

No file changes before all plans of the epoch exist, so either nothing of an epoch is visible or any process can finish it.
The launcher, an interrupted worker 0 and the next command all do, with the same code and lock. The next command may run
days later, so it keeps files that are newer than the plans. The serial part has not been timed on a parallel file system.

`check_all_states` replays every rename from inotify while workers die, locally and on NFS. The property tests found one
race: a reader of the progress marker took a renamed lock for "nothing published", and then missed the sealed files.

## A slow file system
A worker took no cut before it had published, while the others held their ranks at a checkpoint call for it. The leader
now opens an epoch only when all workers have published. The test blocks one log with a lease.

## Writing each byte once
The sealer copied each file, because a rank might still write to the original. If every close was reported and no process
has it open, it now makes a hard link. A rename would be simpler, but the program must see the file until it is published.
The next call that uses the working copy replaces it with a copy; that includes `stat`, since `cp` and `gzip` compare inode
numbers and link counts. I first took a link count above 1 as the sign of a sealed file, but a new working copy has 2 for a
moment, so a marker holds the inode number.

Four ranks write five restarts of 32 MiB each (671,088,640 bytes), counted with `strace -f` on the job's files:

| | Bytes written | Write calls | Bytes read | Read calls |
|---|---|---|---|---|
| 0.2.0 | 1,342,177,625 | 10,327 | 1,342,177,582 | 20,528 |
| With links | 671,265,665 | 184 | 1,342,354,346 | 20,568 |

The reads are the checksums at the seal and their verification, which I kept.

## Markers
The whiteout of a removed file was never evicted, nor the marker of a copied inode, and each removed directory left a
tombstone until the job's end. Whiteouts now expire like working copies, and the one publisher can remove a directory at once.
