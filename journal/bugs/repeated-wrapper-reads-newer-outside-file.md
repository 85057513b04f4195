# A repeated wrapper reads an edited file outside the launch directory

## Found by

The developer of an earlier fix, as its remainder.

## Symptom and cause

The script prints the edited value after a restore, as on 0ff85c6. The agent sees no read outside the launch directory
until the job stages a file there. A small counter that the script itself increments was tried too, and is right.

## Fix

Until the first cut, a process reports each file that it opens for reading, and the agent keeps those outside the launch
directory (`initialization/outside_inputs.rs`): 16 MiB of small ones in one list per worker, and others like the inputs
in the launch directory. If any has changed at a restore, the repeated initialization's `open` and `stat` lead to the copy.
That also covers a program that the script copies into the launch directory. Otherwise the agent's first reply stops a
process's reports.

Left: listings, links and absent names; files in the system's and unprotected directories; temporary or host-local files
above 1 MiB, and host-local ones on another host. Two kinds are omitted on purpose: a file that only its owner may read can be a
ticket or a key, and one that changes during the first initialization can be a channel to another program.

## Cost

One more request per read of an initialization, and up to two per other process. A shell's read of an outside file
took 0.31 and 0.37 ms instead of 0.16 and 0.17 ms, on a loaded host. The first cut copies large outside inputs
within the existing 256 MiB. The edit of one without a copy now ends the job at the next restore.

## Test

Cases `repeated-wrapper-reads-newer-outside-file` and `repeated-wrapper-keeps-outside-inputs`.
