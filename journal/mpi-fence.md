# Fencing old MPI ranks

## Problem

A paused rank that returns knows the TCP addresses of its old peers. Open MPI takes the lowest free
port from 1024, so a new rank listens on the old port in almost every generation. We cannot add a
generation to the messages of somebody else's MPI.

## What the libraries do by themselves

`privileged_old_rank_cannot_use_a_reused_port` gives each node a network namespace, forces the same
port, and continues an old rank while its agent stays stopped. With the filter removed, its
`MPI_Isend` was **not** delivered by Open MPI 4.1 or 5.0, MPICH 4.0 on UCX, or MPICH 5.0 with
`FI_PROVIDER=tcp`. We had expected a delivery with MPICH, whose messages carry no job identifier.
The likely cause is that its connections already existed and broke with the old peers. That is a
property of versions and settings, not a guarantee, so the test also makes a plain `connect`.

## Options

| Option | Why not |
|---|---|
| Rely on the library | Nothing promises it for transports that connect on demand. |
| A port range per generation | Wraps after about 20 generations with 1,000 ranks on a host; needs a setting per transport. |
| Hold the old ports open | Fails when the agent that holds them dies. |
| Approve each `connect` through seccomp | A SYN that was approved before a partition is retransmitted after it. |
| A kernel timer that kills unconfirmed ranks | A suspended job would lose all its ranks. |
| Kill by host, filter by host (chosen) | |

Only the chosen option was built. A source address cannot tell two processes on one host apart, so
agents kill the old ranks there; for other hosts a classic BPF filter on each listener drops SYNs.
The agent reaches the listeners with `pidfd_getfd` in the PMI barrier that precedes the address
exchange. A connection that arrived before the filter fails the generation.

Accepted sockets inherit the filter. It tests the SYN flag first, so a data segment costs three
instructions whatever the number of hosts.

A surviving worker's old ranks are left to their own agent: in blocking mode their memory can still
be the saved shard.

## A busy port in the test

On 2 cores, the MPICH case of the test failed once: a new rank could not bind the only port that the test
gives UCX. Six concurrent loops on 4 cores failed 33 of 84 runs. At all 36 failed binds the holder was an
orphaned socket in FIN_WAIT1, so the old rank was dead, and the peer had not acknowledged the FIN.
With `quickack` on the hosts' route, 84 of 84 passed. The assertions are unchanged. A user who restricts
MPI to as many ports as ranks would meet the same error; docs/mpi.md says so.

## Kernels that deny the filter

The NFS tests, whose agents are unprivileged, failed at the start once a listener without a filter became an
error. The message blamed `pidfd_getfd`, and that was the first guess. The cause is the fix for CVE-2026-53236,
in Debian's 6.1.197 and in 7.3: `SO_ATTACH_FILTER` on a TCP socket needs a privilege. Every other test of the
fence runs as root. Where the call fails, the preloaded library now checks the peer's address in `accept`, and
closes the connection before MPI sees it. The old rank's `connect` succeeds, but nothing is delivered.

## A filter that is too large

A job with over 512 addresses lists its former hosts, and the kernel refuses about 1,000 of those. Ranges would not shorten the list, since each host has a
link-local IPv6 address. Such a job now uses the check in `accept`, which has no limit. The test has 2,048 current and 8,000 former addresses.
