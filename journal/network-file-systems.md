# Staging on NFS

## Problem
Staging took `ENOENT` as the truth, and an NFS client caches it. `respare-site` runs the kernel's
server and one client per agent in a virtual machine. There, before this change, `respare-ocean` on
NFS 3 with two kills exited 0 with rows missing from two of its files, and the file workload failed in
its first step on `rmdir` of a directory with a `.nfsXXXX` entry. The agents then waited two failure
timeouts for a staging directory that only their caches still had.

## Options
The client code is `fs/nfs/dir.c` of Linux 6.1.

| Option | Finding |
|---|---|
| Require `lookupcache=none` | Users cannot set it. |
| Fetch the directory's attributes before each lookup | My first plan, and wrong. The client compares only `ctime` on NFS 3, and two changes in one tick look like one. A tick is 4 ms, or 1 s on some servers, and the stale name then stays until the next change. |
| The writer touches the directory until its `ctime` moves | It costs a tick per file, and a reader's own creation in between adopts the new time without dropping its cache. |
| Probe each name with `mkdir`, and undo it | Exact, but every `stat` of an input becomes two synchronous writes, which other nodes see. |
| A table of written names, read with `O_DIRECT` | Constant cost, but it needs the next option for removed names anyway. Not built. |
| Keep the name space in the agents | The fewest calls. It needs a channel between any two workers, and another layout of the staging directory. Not built. |
| **Requests that must reach the server** | Chosen; `publisher/src/nfs.rs`. |

`link("/", NAME)` always fails, but its exclusive lookup revalidates a cached name. Nothing does that
for a cached absence, so an absence is confirmed by a listing read after `POSIX_FADV_DONTNEED`. A
listing is reused while the directory's `ctime` is unchanged, but only if it was read a whole tick
after that time was first seen. Git treats its index the same way.

The price is a listing per absent name in a directory that is changing, which is quadratic for one
rank that creates thousands of files in one epoch. A seal lists each directory once. Under emulation on
a loaded machine a step of the file workload takes about 3 s, which says nothing about a real site.

## Other findings
- A client keeps resolving a renamed directory, so renaming the publishing lock fences nobody; removing
  the work directories does. With one fixed name for the intent, a live predecessor could replace it
  between the successor's read and its removal. Intents now have unique names. Found by reading.
- A rename on another host never shows in `/proc/PID/fd`. Writes to that file would be sealed under
  its old name, so the cut compares inode numbers and refuses. No test reaches this.
- Equal times proved that a copy of an input was unchanged. That fails with whole seconds, and with
  `cp -p`. Contents are compared now.
- With whole seconds a client also keeps stale data of equal length, and writes whole pages of it back.
  The agent drops the cached pages at each `open`. In one run on NFS 3, two hosts that took turns to write one page kept all
  120 bytes under respare, and 61 under `mpiexec`.

## Symbolic links
A write through a link to a scratch directory could be honoured with a second staging directory and
publishing lock on that file system. It is refused instead, before the write, and the message gives the
`--output-directory` that publishes at the target. An existing file that is opened for reading and
writing is the exception, because Fortran opens inputs that way: its change is found at the next cut.

Whether a reader followed a later write used to depend on whether the file had been evicted, and so on
the epochs. Reading a file that this job has published now makes its working copy first.

## A fenced publisher removed its successor's file
A prototype that wrote through to the real files showed two properties of the Linux client: it keeps resolving paths through
a directory that another host has renamed or removed, and if its host holds the target of a rename open, it first renames that
target to `.nfsXXXX`. That request names only the results directory, so removing the work directory does not reject it.

The publisher had the bug. Its agent was stopped, or its host cut off, at the rename of a pointer file that a process on that host held open.
The successor published a later version. When the node returned, the file vanished, and all agents exited with 0 (each
variant of `nfs-fenced-rename-removes-open-file`).

| Option | Verdict |
|---|---|
| Always move the target into the work directory first | Every replacement on NFS would leave the name absent for a moment, also where a plain `rename` is atomic. |
| Ask the kernel whether the file is open | NFS 3 grants no leases, and nothing else shows the count of a directory entry. |
| The fenced node links `.nfsXXXX` back | The file is gone once its holder closes it, and the node may be dead by then. |
| The successor watches the names in doubt | The request can arrive after the job has ended. |
| **Move the target aside only if `/proc` shows a holder** | Chosen; `replacement.rs`. The client would have taken two steps then too. The next holder of the lock moves the file back if the replacement is incomplete. |
| **Expire the cached permissions of the work directory before the call** | Chosen too, for holders that `/proc` hides or that come during the pause. After a `chown` to the same owner, the path resolution of `rename` itself asks the server, and a stop signal cannot separate the two. `chmod` would drop the set-group-id bit and NFS 4 ACLs. |

The move of a retained file relied on a symbolic link in the work directory, which a client caches as well. It now goes through the work directory.

Three more ways to a late request were closed afterwards. Their tests run on a local file system; the case
`nfs-removed-link-loses-other-hosts-write` removes a directory on NFS, without a fault.

| Request | Fix |
|---|---|
| `RMDIR` names only the parent | A directory is moved into the work directory and removed there. If another process has just created an entry, it is moved back. A directory that the user cannot write cannot be moved, and gets the `chown` and `rmdir`. |
| The replacement of a continued job's stdout log, which has no lock | The old log is moved into a directory that is removed before the copy gets the name; `log_replacement.rs`. |
| A holder that uses another mount point | The scan compares file names and inode numbers instead of paths. |

Left: the whole host freezes or is cut off within the one round trip between the path resolution and the request, and the holder is another user's
process, or has opened the file after the last scan of `/proc`. No call shows such a holder, the server cannot tell the request from a valid one,
and it can arrive after the job's end. Only moving every target aside would prevent it, and then each replaced pointer file would be absent for a moment.

Cost, only on NFS: two more requests per replaced file, and scans of `/proc` for at most a tenth of a publication's time after
the first. Not measured.
