# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed.
Its figures are those of its time; [Performance](../docs/performance.md) has the current ones.
[bugs/](bugs) has one record per bug, under the name of its case.

## Where the time goes

- [Where the time goes](where-the-time-goes.md)
- [The baseline](baseline.md)
- [The model of `respare plan`](plan-model.md)
- [The cost behind the automatic interval](checkpoint-interval.md)
- [The cost between epochs](cost-between-epochs.md)
- [Idle agents](idle-agents.md)
- [Encoding in the program's waits](encoding-in-waits.md)
- [The cost of the fixes after 0.3.0](cost-of-bug-fixes.md)
- [The cost of the fixes after 4d09dfa5](cost-of-fixes-after-4d09dfa5.md)
- [Figures of release 0.1](figures-0.1.md)
- [Goodput of 1,000 ranks over an hour](goodput-hour.md)
- [Measuring process images](image-measurements.md)
- [Trials on models that we did not write](real-models.md)
- [Layouts of coupled models](real-layouts.md)
- [Runs at scale on one host](scale.md)
- [The scale model as a benchmark](scale-model.md)
- [Recovery distribution, rank-count series and overhead on one host](scale-series.md)
- [The checkpoint cost on separate machines](separate-machines.md)
- [The start of 1,024 workers and 32,768 ranks](large-start.md)
- [16,384 ranks on separate machines](recovery-at-scale.md)

## Data plane and memory

- [Choice of code](choice-of-code.md)
- [Topology of the data plane](data-plane-topology.md)
- [CPU time per byte in the data plane](data-path-tuning.md)
- [Where and when a background encoding runs](encoding-slices.md)
- [Making bulk traffic yield to the program](pacing.md)
- [Rebuilds beside a slow source](slow-sources.md)
- [Incremental epochs](incremental-epochs.md)
- [Packed snapshots and the measured budget](packed-images.md)
- [Parity on the workers](parity-on-workers.md)
- [The live memory of a blocking epoch](live-shard-design.md)
- [Allocating snapshots before the cut](preallocation.md)
- [The snapshot copy](snapshot-copy.md)
- [The slow first recovery](first-touch.md)
- [A restore needs no more memory than the cut](restored-memory-design.md)
- [Images over RDMA](rdma.md)

## Control plane and faults

- [The control plane](control-plane.md)
- [Which nodes get roles](admission-design.md)
- [Liveness of the agent](agent-liveness.md)
- [Whether a job has ended](discovery-design.md)
- [Failure detection under overload](failure-detection.md)
- [Transfers that last long](long-transfers.md)
- [One policy for faults that kill no node](fault-policy.md)
- [Detecting a job that hangs in MPI](hang-detection.md)
- [What may count as a hang](hang-timers-design.md)
- [When a job may end](job-loss-design.md)
- [A lease for ranks](rank-lease.md)
- [Faulty and slow nodes](slow-nodes.md)
- [Spares on demand, and wide stripes](spares-on-demand.md)

## Recovery

- [Bringing ranks back after a failure](rank-restart.md)
- [The slow cases of a recovery](slow-recoveries.md)
- [Speculative rebuild](speculative-rebuild.md)
- [Fencing old MPI ranks](mpi-fence.md)

## Cuts and MPI

- [A bound on the delay of a cut](bounded-cut.md)
- [A cut must not change what the program computes](cut-effects-design.md)
- [Which late cuts get a remedy](late-cut-design.md)
- [Stopping all ranks at one checkpoint call](rank-gate.md)
- [Cuts while a rank waits in a collective](waiting-in-collectives.md)
- [MPI wrappers: virtual handles, and cuts at any call](mpi-wrappers.md)
- [Agents as the MPI process manager](mpi-process-manager.md)
- [MPI-IO and windows under process images](files-and-windows.md)
- [Fortran interfaces under process images](fortran-bindings.md)
- [Profiling libraries](profiling-libraries.md)
- [Reduction order](reduction-order.md)

## Process images

- [Process images](process-images.md)
- [Kernel state: saved exactly, or refused](kernel-state.md)
- [Kernel state that ranks share, and the end of "outside the rule"](shared-kernel-state.md)
- [Binding, tile registers and pending signals](thread-state.md)
- [Mappings that a site adds](site-memory.md)
- [Restoring an image under another kernel build](restore-across-kernels.md)
- [The processes of a launch: their tag and their end](process-tree-design.md)
- [Images of a rank's process tree](process-tree-images.md)
- [Input positions after a restore](input-positions.md)

## Regions and the APIs

- [The built-in communicator](communicator.md)
- [Passing Fortran arrays of any type and rank](fortran-module.md)
- [Messages in flight under regions](messages-under-regions.md)
- [Open files without images, stdin, and old Fortran compilers](open-files-and-stdin.md)
- [The repeated initialization of regions](repeated-initialization.md)
- [Restart-file mode with large files](restart-file-scale.md)
- [Images of a wrapper whose program has regions](wrapper-images-under-regions.md)

## Output: staging

- [The output benchmark](output-benchmark.md)
- [Staging and publishing files](output-staging.md)
- [Finding the written blocks](write-log.md)
- [Writes that a restore falsified](write-guards.md)
- [Inode numbers of staged files](file-identity.md)
- [Lustre layouts and NFS 4 ACLs](file-layouts.md)
- [Errors of the file system](file-errors-design.md)
- [Staging on NFS](network-file-systems.md)
- [A descriptor belongs to the name that has its inode](open-descriptors-design.md)
- [What a name costs in a staging directory](staging-footprint-design.md)
- [Undoing temporary files by inode](temporary-files.md)
- [Exclusive names and locks against processes outside the job](exclusive-names-and-locks.md)
- [Files that another process changes](other-writers.md)
- [An outside removal costs a rollback, not the job](outside-edits-design.md)

## Output: publication and stdout

- [Large files are linked, not read, and copied by all workers](large-files.md)
- [Postponing the cut during a large write](postponed-cut.md)
- [Publishing in the program's order](publication-order.md)
- [Publishing where the program wrote, however it ends](publishing-in-place.md)
- [Publishing the versions between two seals](publishing-versions.md)
- [The limits of a replay, and the cost of a file call](replay-limits.md)
- [Published files have the inodes and link counts of a plain run](published-inode-design.md)
- [The files of a saved epoch at a job's end](saved-output-files-design.md)
- [The stdout of the last saved epoch](last-saved-stdout.md)
- [Attributing stdout to steps](stdout-attribution.md)
- [Following stdout that is not saved](unsaved-stdout.md)

## The preloaded libraries

- [A replaced function calls no loader](preload-design.md)
- [The preloaded libraries in Rust](preloaded-libraries.md)
- [Calls that bypass staging](system-call-filter.md)
- [Lookups by generated code and through handles of libc](generated-code.md)
- [Inline reads of libraries, and Go](inline-reads.md)

## Launching, signals and ending

- [Launching under Slurm](slurm-launch.md)
- [PBS and host files](pbs-and-host-files.md)
- [The command lines of mpiexec and srun](drop-in-launcher.md)
- [Repeating a command with `--run-id`](run-id.md)
- [Seeing a running model](running-model.md)
- [Moving a job to the next allocation](take-over.md)
- [The end of a launch](launch-end-design.md)
- [Who records the end of a job](job-ending.md)
- [Forwarding signals](signals.md)
- [Termination during a fault](termination-design.md)
- [Binding ranks to CPUs](rank-binding.md)
- [The priority of oversubscribed ranks](rank-priority.md)
- [A job stays within an unprivileged user's limits](resource-limits-design.md)

## Verification and tests

- [What `respare verify` compares](verify.md)
- [A heuristic never gives `equal` or an overwrite](guessed-verdicts-design.md)
- [The deterministic simulator](simulator.md)
- [Checking the promises on real processes](fault-harness.md)
- [The independent check](independent-check.md)
- [MPICH's test suite under cuts and kills](mpich-test-suite.md)
- [The ocean model](ocean-model.md)
- [Test programs wait for their faults](test-gates.md)
- [The virtual machines of the tests](test-guests.md)
- [One queue of isolated tests](test-runner.md)
- [Tests that became more tolerant](weakened-tests.md)
- [Outcomes of the known bugs](known-bug-outcomes.md)
- [The losses that users meet, and those that stay](remaining-losses.md)
