# Lazily freed pages lose blocking epoch

## Found by

Tester of memory.

## Symptom

No fault. The program or its allocator frees memory with MADV_FREE, the epoch is blocking, and the copy after the commit
makes the kernel reclaim memory.

Expected: the job continues. Got: every worker loses its shard, and the job ends with status 3, "a saved shard failed
its checksum or was lost with a rank".

Frequency on 4d09dfa5: 3 of 3; control 0 of 2.

## Cause

lower-half/src/memory/maps.rs `classify_pages` saves lazily freed pages, and shard/src/available_memory.rs counts them
as available too (`inactive_file`, `MemAvailable`). The commit's allocation discards them, so the copy differs from the
encoded bytes (supervisor/src/epoch/commit.rs `finish_commit_copy`) after the previous epoch is gone. Inferred from the
code and the control.

## Fix

Open. The finder proposes: discard or dirty such pages at the cut, before they are described (`LazyFree` in smaps, or
record the advice in interpose/memory_advice.rs). Reclaim for page cache has the same effect, which cost one shard in
another run. A holder's blocks can be discarded in the same way (not run).

## Test

Case `lazily-freed-pages-lose-blocking-epoch`, which is expected to fail.

With a limit of 160 MiB the case was within about 1 MiB of its memory budget: a worker was often replaced first, and the
job then lost one shard or none. Accepting a lost shard as the symptom did not make it deterministic. With 162 MiB and
164 MiB the job was unrecoverable in 6 of 6 runs, so the case uses 162 MiB.
