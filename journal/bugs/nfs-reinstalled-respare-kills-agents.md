# NFS reinstalled respare kills agents

## Found by

Tester of the operator's tools.

## Symptom

respare is installed in a directory on NFS 3, as the manual's `make install PREFIX=$HOME/.local` does on most clusters. While a job runs, another
client installs the same build again. Then one worker crashes.

Promise: G41, "Installing respare again during a job does not affect its recoveries". The known issues name this limit only for the user's program.

Expected: the job recovers, and the other agents exit with 0. Got: a healthy agent dies of SIGBUS as the recovery starts, which is one failure
more than the parity. No page cache is dropped for that.

Frequency: 3 of 3 on NFS 3; control 0 of 1. On NFS 4.1, where the server keeps an open file, 0 of 1. 4d09dfa5 has it too.

## Cause

An agent runs from a demand-paged mapping of the installed file (cli/src/main.rs). `install` unlinks that file on the server, so the first
fault on a page that the client has not read gets `ESTALE`. The code of a recovery has not run before. `/proc/self/exe` in
`create_own_command` (cli/src/executables.rs) is stale in the same way. A copy in a memfd or in the RAM directory would cover both.

## Fix

The [copy in RAM](outage-of-installation-kills-agents.md) keeps the agents alive. With only that, the recovery failed to start the PMIx server through the stale
`/proc/self/exe`, so helpers start from the copy if that link does not open.

## Test

Case `nfs-reinstalled-respare-kills-agents`.
