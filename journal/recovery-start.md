# The start of many ranks on few CPUs

**Problem.** With 192 small ranks on 2 nodes, starting the processes and MPI takes 74 to 88% of a recovery.

A profile of 128 ranks on 4 busy CPUs, in order of time:

| Share | What runs |
|---|---|
| A third | Loading the libraries, hwloc's files, and staging's `readlinkat` for each path and each close |
| A sixth | Open MPI's sleeps of 100 us, while it waits for its launcher |
| A sixth | The PMIx server, which answers each rank about each local peer |
| A third | `sched_yield` and `poll` in the barriers of the restore, while the agent's output thread gets a few percent of the CPUs |

**Changes** (`lower-half/src/polling.rs`). With 4 or more ranks of a node per CPU, a yield sleeps during `MPI_Init` and a restore, for 0.1 ms per rank
of a CPU, and `MPI_Init` has that timer slack. On any host, a rank grows its descriptor table before it has a second thread, since each later
doubling waits for an RCU grace period. I did not measure the changes apart.

192 ranks of 1 MiB on 6 CPUs with Open MPI 4, alternating, beside other benchmarks. Every digest was right.

| Seconds | ab02e507 | With the changes |
|---|---|---|
| Recovery | 6.4, 15.6, 10.1 | 5.0, 7.2, 5.7 |
| Start | 10.0, 16.7, 9.0 | 6.0, 7.9, 5.8 |

The hypervisor made the CPUs wait in the second job of ab02e507. The other two pairs give 0.78 and 0.56, so **the target of a half is missed**.

| Not built | Why |
|---|---|
| A cached topology for hwloc | About a tenth of the profile. The agent has no hwloc with which to write it. |
| PMIx's shared-memory store | It would end the quadratic requests, but creates files in memory that a cut would have to know. |
| No staging inside `MPI_Init` | MPI reads files of the job there, such as tuning rules, which a restore must provide again. |
