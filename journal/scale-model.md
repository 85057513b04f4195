# The scale model as a benchmark

## Problem

The benchmarks ran on idle cores and loopback, where a save costs little more than its stall. A prototype script
with a rank on every CPU and rate-limited links showed a cost many times higher. `respare-bench checkpoint-cost` is that
measurement, with the same definition of the cost. The script ran a fixed number of steps, which is too few epochs
once a save is spread over several seconds, and it could not inject failures.

## How a job learns its length

| Option | Result |
|---|---|
| A fixed step count | The epoch count depends on the design under test. Not built. |
| Calibrate, then run again with more steps | Doubles the time, and can still fall short. Not built. |
| Rank 0 broadcasts a decision now and then | Adds a collective to the halo and uncoupled programs, which are meant to have none. Not built. |
| **A stop file, and a request inside the step's own messages** | Chosen. Each rank tests for the file every 0.1 s. The allreduce has a second word; the halo carries the smallest step limit around the ring; uncoupled ranks stop alone and then catch up with the fastest. The unprotected job runs afterwards, with the step count that the protected one reached. |

With an unknown length, the array of step times cannot have one entry per step. Growing it would change the
image's layout during the measurement, so it has 32,768 entries, and drops every second one when it is full.

## The cluster

The fault harness's `respare-test-cluster` already started agents in namespaces. It gained link rates, CPU sets and
the restart of killed agents, so the benchmark reuses it and the fault injector. The benchmark polls the event log
every 20 ms and samples no memory, since its own work would disturb the ranks.

The first trial, with 2 workers, waited forever without a message: 2 parity nodes need 5 voters, and agents wait for
the missing node. `--workers` therefore starts at 3. With `--kills` the default is 7 workers, so that the spare has its
own CPUs among the same 30.
