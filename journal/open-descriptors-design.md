# A descriptor belongs to the name that has its inode

## Problem

The seal took the name of an open working copy from its path in `/proc`. That path is wrong after another host's
rename, and ends in ` (deleted)` after such a rename or after one failed lookup. The file then counted as closed, and
its later writes were never published. `check_renamed_files` was to refuse this, but skipped deleted paths, and looked
only at the rank's own process.

## Design

- `find_held_name` (staging/src/nfs_holders.rs) serves the seal and the write reports, and `find_held_path` the images. They take
  the shown name if it has the inode, and else the name in the marker `renamed/INODE`. On a file system of one host, a
  path that is not deleted needs no lookup.
- Without a name, the program has removed the file. The exception is a working copy that another host has moved to an unstaged
  directory, or has made the orphan of a hard-linked file. Its marker has that path, and the job ends as before.
- A worker lists its open files when its own ranks have reached the cut, so a later rank can still rename one. Each contribution therefore
  says whether its worker has served a rename, and whether it has writers. If both occur, all workers list their files again.
  All ranks wait by then, so that happens once.
- A held file whose published name the user has removed is [restored without a name](bugs/moved-open-output-makes-epochs-unrestorable.md).

## Rejected

- Failing the seal for every linked, writable inode without a name. An NFS client gives a removed file that is open a hidden name,
  so a scratch file that all ranks hold and one has removed looks like that on the other hosts.
- Sending the held inodes to all workers. That is quadratic in the workers, in every epoch.
- Unlinking the working copy of a moved file, so that images save it as a scratch file. Each epoch would hold its content, and later
  writes would be lost without an error.

## Cost

Counted, not measured: one `statx` per held descriptor and seal, one request to the agent per held working copy and image,
on a network file system one lookup per write report, and one more exchange in an epoch with a rename and an open output.

## Remainders

The report of a close, the refresh before a `read` and file locks still use the shown name. A close that is missed only makes
the seal copy the file instead of linking it.
