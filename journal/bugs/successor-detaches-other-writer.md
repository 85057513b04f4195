# A successor detached another writer

## Found by
Journal; reproduced by a tester.

## Symptom
A line that another process appended after the job went to an unlinked file.

## Cause
A paused publisher can still write, so its successor replaces the file with a copy.

## Fix
Once that publisher has released its liveness lock, the successor gives the old file the copy's content and its name back, if
another process writes the old file and none holds the copy.

That first fix ended one run in about ten with a false conflict: the successor read the old file's length before it tested the
liveness lock, and the returning publisher appended in between. It now tests the lock first.

A returning publisher stops after the block that it was writing, instead of completing the file. Its `rmdir` goes through a link in its
work directory, which the successor removes, so it cannot remove a new empty directory.

A publisher on the successor's host that has not returned by the last epoch is killed if it is stopped, and if its file has another holder or hard
link (`fenced_publisher.rs`). Otherwise the successor waits up to 10 s for it.

Left: If the paused node is on another host, a write through the old descriptor after the job is still lost. That node's pending write and the other
process's descriptor refer to one inode, and no call revokes a descriptor on another host. The job cannot stop either, since that write follows its end,
and a network file system does not reveal the holder. These ways to keep the inode were rejected by argument:

| Option | Finding |
|---|---|
| Write at offsets, so that a late write repeats equal bytes | It corrupts the file once the program or a later job has rewritten or truncated it. |
| Append under an `RLIMIT_FSIZE` of the expected length | The same. |
| Write with `copy_file_range` from a file that the successor truncates | It fences a stopped process, but not the dirty pages and requests of a frozen host, nor a truncation. |

## Cost
One more copy of such a file.

## Test
The case `successor-detaches-other-writer`, `publisher_that_returns_at_any_step_of_its_successor_causes_no_conflict` and
`fenced_publisher_keeps_a_new_empty_directory`.
