# Outage of installation kills agents

## Found by

Tester of the operator's tools.

## Symptom

respare is installed on the job's shared file system, as with `make install PREFIX=$HOME/.local` or in a project's directory. That file system
returns `EIO` for a few seconds. No cached page is dropped; an eviction of a Lustre client would drop them too.

Promise: docs/operations.md, "The shared file system returns `EIO` ...": the job keeps its saved epoch, waits, and rolls back. The manual does not
ask for a local installation. All tests of outages have the executable on a local disk.

Expected: status 0 after the outage. Got: `respare run` dies of SIGBUS within about 2 s, with status 135, and the job is lost. Under Slurm all four
agents and the launcher get "Bus error" together, and `--on-finish` does not start.

Frequency: 3 of 3 on one host, and 1 of 1 under Slurm; control, the same outage with a local installation, 0 of 1. 4d09dfa5 has it too.

If that file system blocks for 20 s instead, the job survived (1 run), but the agents block in page faults and lose their coordinator meanwhile.

## Cause

The launcher, the agents and their helpers run from a demand-paged mapping of the installed file (cli/src/main.rs). The code that handles
an outage runs for the first time in that outage, on all nodes at once, and its page fault gets the error. Reading the pages in advance would
not survive reclaim or an eviction; a copy in a memfd or the RAM directory would. `nfs-reinstalled-respare-kills-agents` has the same cause.

## Fix

If the executable is on a network or FUSE file system, each process of a job replaces its mappings of it with equal ones of a copy in RAM
(`resident_code.rs`). A child maps its parent's copy. That costs 38 MB and one descriptor per launcher or independent agent, 0.6 MB per process, and a read of
the whole file at the start; not timed. Executing the copy instead was rejected by argument: the job finds its files by the executable's path.

The ranks' own code and libraries are still demand-paged, and their SIGBUS is a crash of the rank.

## Test

Case `outage-of-installation-kills-agents`.
