# Large files are linked, not read, and copied by all workers

## Problem

On [the modelled parallel file system](output-benchmark.md), ab02e507 read each byte of a restart 2.6 times: for its checksums at the seal, again before its
publication, and in the last epoch's comparison of whole files. One worker did all of that for a shared file. It also made every copy of that file, on its
output thread, so a recovery could outlast the time between failures.

## Design

A file of over 16 MiB is *large*. Smaller files keep their path, because the guards for outside writers depend on their checksums.

| Change | What the checksums or the copy did, and what does it now |
|---|---|
| A closed file is sealed by a link, with its length and time (`Storage::WholeFile`). | The read forced other hosts' dirty pages out. Each worker now syncs before its contribution (`large_files.rs`). A block without a checksum counts as changed until that version is published. Equal files are found by comparing bytes. |
| The last epoch links a large file, whatever has changed. | The comparison needed the write log, which ends with its rank. If the publisher must keep the inode, it compares, after the plan is stored. |
| A comparison starts with 16 blocks. If all differ, all candidates count as changed. | An overwritten restart was read twice to learn that it is new. |
| A rename links the sealed or published inode, and `stat` uses it (`sealed_copies.rs`). | The next open still gets its own inode. |
| A read-only open uses the published file (`large_readers.rs`). | A reader followed later writes. Now the first missed write rolls the job back, and turns the copies on again. |
| All workers copy (`spread_copies.rs`), at a seal and for restored images (`restored_files.rs`). | A round gains two exchanges if it has such a copy. The owner checks that the synced parts cover the target. |

## Rejected

- **A sync by kept descriptors.** A worker cannot tell at a close whether the file will be large: its rank may have written only the header. It would open every
  written file, and would still miss a mapping. A sync by name misses another host's rename. So each worker calls `syncfs`, and `fdatasync` for the large files
  that it finds, since not every file system documents the first.
- **A sync after the round,** which the ranks would not wait for. The next command publishes an epoch whose plans all exist, so the owner's plan must follow the sync.
- **Taking the write log at a close or an exit.** The time limit kills the ranks before either. A log in shared memory would survive, but it is trusted only with
  the kernel's count of written bytes, which does not.
- **Linking logs in the last epoch.** It was built; with a threshold of 0, a log that was rotated before its publication then lost its last lines. A file that was opened
  with `O_APPEND` is still compared.
- **Status 2 for a reader that misses a write.** It was built first. Whether the reader got the published file depends on the epochs' timing, so a program
  that worked could stop after hours.

## A wrong guess

A rename by a link seemed invisible to the guards of readers, which find a held file's new name by its inode number. But the inode now outlives the rename,
and the next write replaced its markers with those of the new name. A reader that held the old name then missed that write silently. `read_new_name` now
follows such a file, and the cut at which a renamed output is still held rolls back, since no later rollback could repair it.

## Measurements

`measure_output.py RESPARE SCENARIO cache_mb=40`, 8 workers, one run each on a loaded host. Bytes are per byte that the program writes.

| Scenario | Build | Written | Read | Seconds after the last step |
|---|---|---|---|---|
| `restart` | ab02e507 | 1.38 | 2.61 | 9.9 |
| | links alone | 1.38 | 0.61 | 0.7 |
| `shared_restart` | ab02e507 | 1.22 | 2.68 | 23.5 |
| | links alone | 1.22 | 0.69 | 0.7 |
| `history` | ab02e507 | 2.87 | 2.86 | 6.7 |
| | links alone | 2.41 | 1.73 | 1.7 |

The remaining bytes of a restart are those of an epoch that cuts it in half, which [the postponed cut](postponed-cut.md) avoids.

With 4 workers at 20 MB/s, an open shared file of 130 MB and a kill every 8 s, each recovery now takes 4.1 to 4.5 s until the next step. One worker's copy needs 13 s.
