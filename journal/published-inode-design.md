# Published files have the inodes and link counts of a plain run

## Problem

A closed file was published as a link of its sealed file and of its working copy, and kept both until a later seal, or for
good after an interruption. `gzip` refuses such a file. A rename was published as a new file and a removal, which detached
outside writers, and showed a renamed directory entry by entry.

## Links

The publisher removes both links once the last step that needs the sealed file is recorded (publisher/src/working_copies.rs).
For the target of a rename that is the next step, which removes the source. A successor releases the links of applied steps
again, and prepares no file whose sealed name is gone. A file that was written in place, or that a conflict has skipped, has no
published link, and keeps both names.

Ranks run meanwhile. Whoever first creates the marker `KEY.claim` owns the working copy. `find_current_entry` creates it for every
path call, and if the publisher was first, it waits for the removal and forgets the copy's origin. The publisher also removes
the name's whiteout, which would hide the published file, and saves the times of the parent.

The lock `KEY.detaching` was considered instead. A removal, a rename over the name, the source of a link and the folding of a
segment do not take it, so the publisher could have removed the program's next file.

## Renamed directories

The steps of one call that create a directory and entries below it are a tree (publisher/src/published_renames.rs). Its first step
builds all entries in the work directory and renames the root. The steps keep their order and indexes, since a killed job of an
earlier release has stored an index. A record of its own, `renamed/EPOCH-INDEX-tree`, tells a successor to skip the other creations,
also if a consumer has taken the directory. The record of an ordinary step cannot, since earlier releases write it for an empty directory.

A real rename of the published directory was rejected: it is not fenced, and the old tree need not be published at all.

## Renamed files

If the published source of a rename may have a writer, has one link, and starts with the sealed bytes, the target becomes a link of
it. The comparison is needed because a write through a mapping need not change the time. A network file system reveals no writer, so
there every file of up to 16 MiB is compared, up to 256 MiB per epoch: worker 0 must not read the rotated restarts of all ranks.

## Cost

Counted, not measured: about 12 more metadata calls on worker 0 per published file of over 16 KiB, and one more marker lookup per path
call on a file. A `stat` of a published file no longer copies it.

## Remainders

- The old name of a renamed directory is emptied entry by entry, and the new files have further links until that has ended.
- An outside writer is detached if the program has also changed the file in the epoch of its rename, in an epoch without a replay, and beyond the limits above.
- A working copy in a directory that the program has made read-only keeps its link.
