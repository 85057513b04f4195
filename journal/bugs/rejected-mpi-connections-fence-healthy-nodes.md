# A worker that rejects MPI's connections gets healthy nodes fenced, and ends the job

## Found by

Tester of the core.

## Symptom

- **Trigger:** the firewall of one worker starts to reject TCP on MPI's network, as after a reload with a wrong zone. The agents' network works,
  and the job has 2 spares. The program uses MPICH, and the job has the default timeouts.
- **Promise:** docs/guarantees.md: "A worker ... that alone loses MPI's network ... is replaced." G10, B11.
- **Expected:** that worker is fenced, and the job succeeds.
- **Got:** its *peers* abort, so one or two healthy workers are fenced ("its ranks have failed repeatedly"). Within about 5 s the job ends with status 1:
  "rank 2 called MPI_Abort with error code 138006287, after 4 restarts without a newly saved step". `REJECTS_UDP=1`, which rejects the port probes too,
  gave the same in its one run. With Open MPI 4, the restore hangs instead: no node was fenced in 90 s, at a failure timeout of 0.5 s.
- **Frequency:** every time.
- **Control:** the job survives a kill of that worker. It also replaces it if the port loses its link.
- **4d09dfa5** has the bug.

## Cause

`find_failing_worker` (coordinator/suspect_workers.rs) blames the node of the rank that reports the error, which is the connecting side. The only evidence against
the other side is the port probe (`probe_ports`, agent/src/ports.rs), which uses UDP alone. It also needs about a failure timeout with stalled ranks, and
`decide_rank_failure` spends the 4 restarts without waiting for it.

## Fix

The port probe also opens TCP connections, and a link that refuses them counts as silent if its subnet carries TCP elsewhere. Workers probe
after any crash, until the saved step advances. In a job on several hosts, the decision about the second crash waits for 2 failure timeouts,
so the faulty worker reports its port before a peer is blamed. A program that always crashes ends that much later.

## Test

The case `rejected-mpi-connections-fence-healthy-nodes`.

`privileged_interface_option_selects_the_network_of_every_mpi` listed all sockets of a host, so the probe's connections failed it now and then.
It now omits the agents' sockets, and so also those without an owner. `ss` showed up to 7 overlapping probes with 140 pending connections on a network
without a link. It also showed that MPICH opens no TCP socket in that test, which therefore checks only the other three libraries.
