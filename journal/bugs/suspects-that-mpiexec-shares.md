# Suspected bugs that also occur without respare

Testers had seen each of these once, and a developer traced them. None needs a change or has a case.

| Report | Without respare | Conclusion |
|---|---|---|
| NWChem's last digits differed from `mpiexec` after 3 kills (K59) | Debian's NWChem 7.0.2, a B3LYP gradient of a water dimer on 4 ranks: five runs of `mpiexec` gave five energies, from -152.811961880467 to -152.811961880511. | The program is not reproducible. The original input was not kept, so that run was not repeated. |
| The campaign program `win` hung with Open MPI 5 (K54) | Seed 1 takes 20 s with `--mca btl tcp,self`, in `MPI_Accumulate`, which makes a round trip per element. | No hang: it takes 54 s under respare on a loaded host, with equal output. The campaign allows 40 s. |
| Seed 2700304 (`uneven`) timed out with MPICH 5 | With two nodes (`MPIR_CVAR_NUM_CLIQUES=2`, `MPIR_CVAR_CLIQUES_BY_BLOCK=1`) it hung in 1 of 2 runs: `MPI_Recv` from `MPI_ANY_SOURCE` did not match two pending `MPI_Ssend`. | The library's bug of messages-under-regions.md. The stacks under respare were not compared. |
| Seed 2700305 (`gen`) timed out with MPICH 5 | With two nodes it hangs over UCX and libfabric, at step 24, in the same `MPI_Wait` for a nonblocking reduction. | A bug of the library. |
| Merged stdout varies if one thread prints while another calls collectives (K12) | It varies under `mpiexec`, which a test of `cuts.rs` requires. | The program defines no order; see stdout-attribution.md. |
| A gather differed from `mpiexec` with MPICH 4 and seed 96. The report names no program; `gen` shows it. | All 176 differing gathers are on communicators of `MPI_COMM_TYPE_SHARED`, and none differs from `mpiexec` with the same two nodes. Seven sums on intercommunicators still do; such a sum also differed between two runs of `mpiexec`. | The reference had another node layout. |
| Seed 970003 (`p2p`) crashed with MPICH 5 after step 17, also before any restore | With two nodes, one run hung, and one aborted in step 18 with a false "Message truncated". | Probably a bug of the library. The stacks were not compared. |
