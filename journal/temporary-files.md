# Undoing temporary files by inode

## Problem

The undo log and the image both restored a temporary file by name, as a new inode. That fences a paused rank, but it split hard links, detached
other processes' descriptors and undid their writes. Cases: `restore-splits-temporary-hard-link`, `restore-splits-own-temporary-hard-link`,
`verify-leaves-writes-in-other-hard-link`, `rollback-undoes-concurrent-overwrite` and `rollback-detaches-holder-of-temporary-file`.

## Options

| Option | Result |
|---|---|
| Write each name's original into its inode (030076b0) | Undone. It lost data in three cases, since it did not know who had written the inode, or when. |
| Stage temporary files | They could no longer be shared with other processes at once. Not built. |
| Hold each inode with a link in the undo log | The program would see it in `st_nlink`, without any failure. Not built; a rollback searches for another name instead. |
| **A history per inode that the job has not created** | Chosen. |

A history has the inode's names with their changes, and a copy from before the first change after each cut. No copy after the resumed cut means
that the job has not changed the file, so it stays. Otherwise the logged writes are reverted with the code of `verify`, or the copy is written back
with a warning. A read lease shows that no process of the lost generation can still write. If one can, the file gets a new inode as before.

Cost, not measured: one copy per such file and epoch; one `fcntl` per close, duplicate and seek; one `faccessat` per process and per open for update.

## Whose bytes are they?

The logs hold the writes that pass through glibc, so any other byte is another process's or an inline write's. The old rule trusted a process
once it had one record. That lost foreign appends beside an idle opener (`idle-opener-loses-foreign-appends`), and repeated the inline appends of
an active one (`inline-appends-repeated`).

| Option | Result |
|---|---|
| Trap inline writes (af609e36) | Reverted: bug-inline-pipe-write-killed-by-sigsys.md, bug-startup-appends-of-child-repeated.md. |
| Search the code for inline writes | A compiler can load the number of the call anywhere. Not built. |
| inotify, or unprivileged fanotify | Neither names the writer. Not built. |
| **Record the descriptor's offset at each append and close** | Chosen. Every append through a descriptor moves it, and no foreign one does. |

An inline append is missed if no record follows it before the failure, and an inline `pwrite` always is. For an idle holder, and for an
overwritten file, the old whole restore had no such gap, but it always lost the other process's writes.

## Smaller bugs

| Case | Cause | Fix |
|---|---|---|
| `child-scratch-file-with-mpich-name-not-restored` | Any child could have started an MPI of its own. | Only one that maps an MPI library can. |
| `rollback-of-moved-directory-with-link-ends-job` | The directory returned before the job's link was removed. | The rename's entry records the link. |
| `regions-rollback-keeps-temporary-entries` | Regions discarded all undo entries. | Creations are undone: those of lost steps, and those before `respare_init` that the rank has neither held nor changed. Files that are only appended to stay, and so do all of the Rust API's, whose ranks can roll back in place. |

`verify` kept no copy of a file that another process had written since its start. Now the birth time alone decides.

## A wrong guess

The first build never saved a copy, because it asked for the free space of a path that did not exist yet. All three hard link cases passed, since
their writes precede the cut. The property test `rollback_restores_the_content_and_the_links_of_the_cut` therefore has lost writes.
