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
| Trap inline writes (af609e36) | Reverted: bugs/inline-pipe-write-killed-by-sigsys.md, bugs/startup-appends-of-child-repeated.md. |
| Search the code for inline writes | A compiler can load the number of the call anywhere. Not built. |
| inotify, or unprivileged fanotify | Neither names the writer. Not built. |
| **Record the descriptor's offset at each append and close** | Chosen. Every append through a descriptor moves it, and no foreign one does. |

That missed an inline append if no record followed it before the failure, and every inline overwrite. The old whole restore had no such gap. In
the case `inline-write-survives-rollback`, six counters ended at 6 instead of 3, with status 0.

| Option | Result |
|---|---|
| Compare the kernel's `wchar` with the logged bytes, as a seal does | A killed process has no `wchar`. Not built. |
| Restore the whole file if the process's code has the bytes of `syscall` | libgomp has them, so every OpenMP program would lose foreign writes. Not built. |
| Trap inline writes by descriptor number | Every duplicate needs a filter for all sites, and a child must search its descriptors. Not built. |
| **Trap all inline writes, but only after the process has opened a file that can get a log** | Chosen. The trap records the write like any other, so both writers' bytes are exact. |

The filters name the same addresses as those for inline reads. A child inherits them, and asks the kernel whether it has, so a duplicate or an
inherited descriptor needs nothing. The two bugs of af609e36 stay away: other processes have no such filter, and the rules for an opener and for
offsets remain, for the loader's writes. A process that has both opened such a file and blocked `SIGSYS` inside glibc, as in a `SIGEV_THREAD`
callback, is killed at an inline write, and the job ends with a message.

Cost, not measured: one system call at the start of a process, one `faccessat` per open with `O_APPEND`, and in a process with the filters their
run at each write.

A restore reopens a descriptor without a call on its path, so its overwrites counted as unlogged, and a second rollback restored the whole file. The
first rollback now notes in the new history that the logs were complete.

## Files that the job has created

A rollback undid another process's change of such a file, as of a control file, although the job had not touched it since the cut. That rule served
repeated wrapper scripts (bugs/touched-scratch-file-survives-rollback.md), and images no longer repeat them. Now any change of the length or the time keeps
the file (case `rollback-undoes-edit-of-created-temporary-file`).

If the job has changed the file since the cut, the rollback still restores all of it. After a truncation, the repeated step would erase the other write in
any case. A history would separate overwrites, but it would log each write to every scratch file, at 29 to 37 µs instead of 8
(bugs/rollback-undoes-concurrent-cache-append.md). No rollback can stop the job instead, since nothing shows that another process has written.

These were weighed later, and not built.

| Option | Finding |
|---|---|
| A history for each created file that has survived a cut, used only if its logs prove another writer | The best of them. Every process with a scratch file would need the trap of inline writes, and the logs and versions double its space. Mapped and large files would remain. |
| Count `IN_CLOSE_WRITE` against the job's opens | Events merge, an open is no write, and the count dies with the agent. |
| Stamp the job's writes into the nanoseconds of the file's time | A kill between a write and its stamp looks like another writer. |
| Stop if another process has written a file that the job truncates | Two jobs that both rewrite a fixed name in `/tmp` work today. |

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
