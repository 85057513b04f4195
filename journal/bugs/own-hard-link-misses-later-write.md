# `own-hard-link-misses-later-write`

## Found by

A review of the known issues.

## Symptom and cause

The program makes a hard link and then appends to the file. The other name keeps the old content, with status 0, since such a link is a copy.

## Fix

The job ends before it publishes that write (`staging/src/copied_links.rs`). The options were compared by argument:

| Option | Finding |
|---|---|
| Make it a real link, by the private links of `linked_writes.rs` | Worker 0 writes each such file a second time, and its space stays used until the job ends. Programs that publish restarts by `link` and `unlink` would fill the disk. A name in a temporary directory cannot be a holder. |
| Refuse the next open for writing | Fortran opens its inputs for writing. |
| **Compare the names when a written one is sealed or removed** | Chosen. It ends only a job whose result would differ from that of `mpiexec`. |

Left: a write through a descriptor after its name was removed, or through the name in a temporary directory, misses the other name. So does a
read of the other name, if that is removed before the next checkpoint.

## Cost

One lookup per seal with changes, removal and rename, and three markers per link. Not measured.

## Test

Case `own-hard-link-misses-later-write`.
