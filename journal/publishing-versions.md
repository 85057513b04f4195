# Publishing the versions between two seals

## Problem
An epoch had one change per name. A program that renames `pointer`, creates `ready-1`, renames `pointer` again and creates
`ready-2` was published as `ready-1`, `pointer`, `ready-2`: a marker before the pointer that it vouches for. The soak saw
that in most runs, and only counted it. A write to an open file was placed by its modification time, which has a tick and
knows only the last write. No order of last versions is right, so either earlier versions are published, or all names change at once.

## Options
Only the chosen ones were built; the others were rejected by argument.

| Option for replaced files | Finding |
|---|---|
| Switch all names at once, through links to a `current` link | Listings show dangling links, and `lstat` shows links. |
| Keep a discarded version with a hard link | Free, but `O_TRUNC` must keep the inode for other ranks that have it open. A removed file that is still open would have a link count of 1, which images use to recognize a scratch file, and could still change. |
| **Copy it when a call discards it** | Chosen. Only a file that has changed since the last seal is copied, so the usual removal of an older restart costs nothing. A rename copies nothing: the journal follows the file to its new name. |

| Option for writes | Finding |
|---|---|
| Each ticket samples the lengths of all open files | Open files times calls, and blind to overwrites. |
| Each write takes a ticket | An append and a sync on NFS for each write. |
| Timestamps in the write log | Hosts have different clocks, and the log of a process that has exited is gone. |
| **A write reads the ticket counter, and reports if that has changed** | Chosen. The report has the file's length. Before bytes below that length are overwritten, the agent saves them. |

Reading the counter is a round trip on a network file system. There the agent answers a call a fixed delay after its ticket, so
nothing can depend on a ticket that is younger, and a rank may use a reading for as long. That relies on the rates of the clocks, not their offsets.

The delay was first 1 ms everywhere. Where a reading takes longer than that, it has expired when it returns, and every write
makes a round trip: a step of the NFS tests with 20,000 one-byte writes took 45 s on a loaded host. A longer constant would slow
each call on fast servers. The worker that creates a generation's counter now times three lookups, and chooses the first power
of two from 1 to 64 ms that is at least eight times their median. The counter's execute bits store it. A server that
later becomes much slower still costs a round trip for each write, until the next generation.

## Replay
Worker 0 merges the journals. A version is a prefix of the file's last content, with the saved bytes put back, so a log
needs no copy of its own. Versions that no other name separates are merged. A worker does the same before it copies, if
the counters show no call or write of any other worker; a scratch file that is rewritten 10,000 times leaves 2 sealed files
and a record of under 2,000 bytes.

A successor must not repeat the replay from its start, or the pointer would go back. A marker holds the next step, and is
written only before a name changes a second time; an epoch that changes each name once writes none. Intermediate
versions are not synced. A successor that finds a file too short makes it again from the sealed content.

Exactness has no bound on its cost: two scratch files that alternate need every version, and tickets cannot tell
concurrent ranks from dependent ones. Ranks that write large restart files at once would all be replayed as growing
prefixes by one node, instead of being linked. So there are limits (docs/output.md), beyond which a file appears whole or
the epoch uses the old order. Ending the epoch early would be exact, but a program in a long step takes no cut. That is not built.

I first allowed a fixed 32,768 versions. The fault tests' workload makes about 5,000 per second, more than a heavily loaded
machine replayed, so each epoch covered more steps than the one before (71, 187, 341). The limit now follows the epoch's duration.
I also published the empty file that a `RESPARE_OUTPUT_CREATE` starts as; the harness rightly rejected that, since such a file replaces its name whole.

## What the tests found
`service/order.rs` runs random calls under the preloaded library, crashes the publisher repeatedly, and requires the
files at every fault point to be a state of a model, never an earlier one.

| Seed | My wrong guess |
|---|---|
| 5 | The last version of a rename's source can be skipped, as that of a temporary file can. If an older version is visible, it then stands beside a newer target. |
| 46 | Skipping a temporary file also merged away the removal before it. |
| 255 | A file that is renamed away and back has no change, so its versions had no content. |

By reading I found that the next command took a symbolic link of its own replay for a user's newer file, since a link
has the time of its publication; the restart test now replaces one.

After these fixes, 600 seeds passed; 60 are committed. The soak's observer now fails on a marker before its pointer, on a
log line out of order, and on a late removal. It found none in 64 runs, but 3 of them never ended, for another reason: a rank that was
still leaving its cut had all signals blocked, which was taken for a handler. The waiting SIGTERM or SIGUSR1 then killed it, that
counted as a crash, and each generation saved one more epoch. With a full mask no longer trusted, the same 64 seeds passed.

A rename is still two steps. One `rename` between published names could not be fenced, and POSIX allows a moment with both names.

## A directory that its consumer removed at once appeared again

The step that creates a directory sets its attributes after the rename. If a consumer had removed it by then, that failed with `ENOENT`, and
the publisher repeated the step: a consumer took 14 to 23 markers from a program that made 12. A missing directory now ends the step
(`directory_that_a_consumer_takes_at_once_does_not_reappear`).

## A name that a consumer took from a failed publisher appeared again

A publisher that failed between a step's rename and its marker left a successor that could not tell "never published" from "published and
removed", and repeated the step.

| Option | Finding |
|---|---|
| Write the marker before the rename | A failure between the two loses the file. |
| Compare the change time of the inode | Any other link or `chmod -R` changes it too, and a false proof loses the file. |
| **Take the absence of the temporary name as the proof** | Chosen; `rename_records.rs`. The rename removes that name atomically. A successor renames it away before it decides. |

It costs one symbolic link, its removal and one lookup per step; not measured. The test crashes two publishers at each fault point
(`name_that_a_consumer_takes_from_a_failed_publisher_does_not_reappear`).

Left: NFS and Lustre have no exclusive rename, so a new file gets its name by a link, and the proof comes with the removal of the temporary name just after it. A
plain rename would destroy a file that another process has just created. The proof of a rewrite in place likewise follows its last write.

## A power loss on a second file system

The marker is on the job directory's file system, and can count steps that another one has lost. A file that was absent, or had the time of
a write, then looked like the user's change.

| Option | Finding |
|---|---|
| Sync every step there | Each epoch took longer than the one before (`bugs/second-mount-epochs-grow-without-bound.md`). |
| Trust an absence if the boot id has changed | It has always changed on another host, and says nothing about a file server. |
| **Keep a marker and the intents on that file system too** | Chosen; `progress.rs`. It commits them in order with the steps, so they say exactly which steps it has lost. |

The marker is written only once a step omits its syncs, and costs two syncs per epoch and mount then. The test sets the second file system back to
a copy from each fault point (`next_command_repeats_the_steps_that_a_second_file_system_has_lost`); no real power was cut.
