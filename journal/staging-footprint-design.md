# What a name costs in a staging directory

Testers found five ways in which a long job used up a quota, or slowed down, with files that it no longer used. The invariant: a
few epochs after its last use, a file costs no inode and no block in a staging directory, and a lookup does not list earlier
names. Nothing here was timed: the host's load average was about 200.

## Listings

A descriptor of a staged directory refers to a view with one empty entry per name. Views were in the staging directory, for each
worker and for the whole generation.

| Option | Verdict |
|---|---|
| Return the real directory if it has no unpublished change | It shows `.respare`, and a later `rewinddir` would miss new files. |
| Remove a view when its last holder closes it | No call announces that, and `find` would meet the entries meanwhile. |
| **Keep the views in the RAM directory** | Chosen. They keep the path `.respare/staging-JOB/generation-G`, so every test for a staged descriptor holds. |

An `O_PATH` descriptor gets a view without entries. A process holds a view by a descriptor or as a working directory.
A view that no process holds is removed 30 s after its last request, at a seal
or after 20,000 new inodes. The delay covers a process that has the agent's reply but has not opened the path yet.

The first version updated one view per directory in place. tmpfs lists entries by their age, so the order then depended on earlier
listings, and changed with a rollback. Renaming the entries into order would make an open stream skip or repeat some, and sorting
in the preloaded `readdir` would miss `getdents` and glibc's own callers. So a view gets its entries in the order of their names,
and a name that does not fit at the end gets a new view under a new root. A superseded view goes after 2 s. The order is not that
of `mpiexec`, as it was by chance on ext4, and it is reversed between kernels whose tmpfs lists the newest or the oldest entry
first.

The move had two side effects. `fstatfs`, `fstatvfs`, `fpathconf` and `statx` of such a descriptor would describe the tmpfs, so
the preloaded library asks about the directory's path. And the cleanup of shared memory segments takes file names in the RAM
directory for markers, so it skips `.respare`.

## Identities

Each published name had a symbolic link with its inode number; see [file-identity.md](file-identity.md).

| Option | Verdict |
|---|---|
| Subdirectories by key | It bounds the listings on NFS, but not the inodes. |
| Drop the markers of archived files | It needs a scan, and a job without an archiver still needs twice its inodes. |
| One appended log | A fenced publisher could still write through its descriptor. |
| A table per publication, all merged above 16 | Each merge rewrites all names, and each agent reads them again. |
| **A chain of tables, each of which absorbs predecessors up to twice its size** | Chosen. About log2(n) files, and each identity is written that often. |

Tables and the marker `latest` are renamed through the publishing lock. An agent caches the tables, and reads that marker at each
lookup, as it read the name's own before. Validating only at a seal would be wrong: a file that is replaced under its old identity
would show the new inode's number until then.

## Copies

Every working copy gets a retention at its seal. Its idle time is twice the pause after which the program came back to a name that
this generation has evicted, and otherwise zero.

## Left

A directory that the job creates still costs about 8 inodes until the job ends, and a file from before the job that it replaces
costs one.
