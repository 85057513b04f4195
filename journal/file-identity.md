# Inode numbers of staged files

A program wrote a file, closed it and called `stat` 100 times. The inode number changed once, without any failure,
because publication copies the file. libgfortran, HDF5 and log followers recognize files by `st_dev` and `st_ino`.
Nothing was timed for this entry: the host's load average was 70 to 150.

| Option | Verdict |
|---|---|
| Refuse | No guard can know that a program remembers a number. |
| A hash of the name | Constant, but a rename changes it, and a rotated log looks like the old one. |
| An extended attribute that each copy inherits | NFS 3 has none, and it would stay on the user's files. |
| A table from the kernel's inode to the shown one | A rollback would need no work. But every place that copies must add an entry before the copy is visible, and a reused inode inherits a stale entry unless the file system has birth times. |
| Markers tagged with generation and epoch, written by the sealing workers | Parallel, but a paused worker of an old generation can overwrite one. |
| **A marker per name and generation, carried in the change and committed by the publisher** | Chosen. The publishing lock fences it, and a rollback discards it with the working copies. |

A file that the job has not changed shows the kernel's numbers, and keeps them when the job changes it. A new file gets a random
number above 2^62. The cost is one symbolic link when a file is created, removed or renamed, and an entry in [a table](staging-footprint-design.md) when that is published.
The number travels in the reply to `open` and `stat`, so it adds no request.

## What the simple form missed

- Publication frees the inode of a rewritten input, and the kernel can give it to a file in `/tmp`. Two open files would then have one
  number, which libgfortran reports as "already opened in another unit". Keeping the old inode alive would keep its blocks. Instead the
  publisher marks the number, and any other file with it gets 2^56 added. Only files that are newer than the job are looked up.
- A removed file has no name to ask about, so each descriptor records its numbers at `open`. The first version kept the records of closed
  descriptors instead of replacing `dup`; the test failed as soon as the next `open` reused the number.
- `stat -c %i` asks `statx` for the inode alone, and the test of the reserved number failed until the library also asked for the change time.
- The lower half compares `stat` with `/proc/self/maps`, so its copy of the library shows the kernel's numbers.
- A file that is renamed from `/tmp` may be open, and must keep the number that its descriptor shows. Only the rank knows that number after a
  restore, so the request carries it.
- Each host numbers its NFS mounts itself. A cut now reads `/proc/self/mountinfo`, and a restore pairs the devices by mount point. Only a unit test covers differing numbers.

## Left

`d_ino` in a listing is that of an empty stand-in. Asking the agent for each entry would cost a request per entry, and on NFS
a refresh of the directory. `st_ctime` changes with each copy; showing the modification time instead would hide a `chmod`.

## hugetlbfs

Its mounts were unprotected, so a lost generation could leave or remove a name. They are now treated like `/dev/shm`, with the
undo entries in `/dev/shm`, since hugetlbfs has no `write`. For the same reason no content can be put back: a change of an existing file
ends the job, and a name that lasts refuses the cut. Unlinking a new file at once on the program's behalf was rejected, because another rank would not find it.
