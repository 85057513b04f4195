# Following stdout that is not saved

## Problem
Stdout appears when its epoch is saved, minutes late in production. Users watch a new run's first steps.

| Option | Verdict |
|---|---|
| Write unsaved stdout to a second file | Costs file-system calls in every job, and stalls with the file system. |
| Serve the unsealed bytes, and read the rest from the log | Bytes that are sealed but not published are in neither. |
| A buffer of each rank's latest bytes, which `respare tail` polls | Chosen: 16 KiB per rank at most, and 1 MiB once it is read. |

None but the last was built. A reader can fall behind, so each gap is marked with its size. The command follows one rank,
because the merged order of all ranks is known only at a seal.
