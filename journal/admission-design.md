# Which nodes get roles

## Problem
A node got a role as soon as it had joined, although its environment, memory or mounts did not fit the job.

## Options
| Option | Verdict |
|---|---|
| Log that a spare is ready, and assign only such spares | Not built. It costs an entry per join, and a job that waits for a node would also wait for that node's claim. A parity node needs no file system at all. |
| Compare the environment in the fingerprint | It would refuse agents for harmless differences, such as those of a service manager. |
| **Remove each requirement, or check it where the role is decided** | Chosen. |

## Decisions
- An agent with `--seeds` adopts the launch record of an unfinished job, as one with `--join` does. If that changes anything, its claim refuses any other job.
- A parity node encodes and rebuilds without its claim.
- If most members share a directory and can run the job alone, it starts as shared. The others leave, as they would after a later start.
- A worker's successor needs a budget for the state and its snapshot, or 90% of the smallest worker's. The leader refuses a waiting launch that lacks it.
- A waiting launch gets at most m roles per stripe until it has the nodes to take the job over. A fixed limit of m had failed ([take-over.md](take-over.md#bugs)),
  because the switch needs all parity rows on nodes.
- The requester of spares has claimed the directory and reports no fault of its mount, and each failure selects another.

## Limits
- The ranks keep their environment on any node; see [the bug](bugs/early-spare-environment-changes-result.md).
- Between the filling of the vacancies and the switch, a job without spares still depends on a complete launch.
- The estimate of a restore uses the mean state of the workers, and disregards `--share-unwritten-pages`.
