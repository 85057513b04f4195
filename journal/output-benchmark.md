# The output benchmark

The first model of output wrote bytes that depended only on the state, with `pwrite` and MPI-IO. That left two kinds of bugs invisible, and gave
no figure for the libraries that real models use.

| Blind spot | Change |
|---|---|
| After a rollback, the repeated steps overwrite whatever a missing undo has left, with the right bytes. | Each pattern reads old content into the state before it overwrites it. |
| The file system stored each write at once, so a missing `fsync` lost nothing. | With `has_write_back=1` it keeps an undo record per write, until the writer syncs or another client touches that range. A killed node's records are applied. FUSE does not forward `syncfs`, so the node's first process announces it with a lookup. |
| Libraries preallocate, rewrite headers, read records back and choose aggregators. | Four patterns run on NetCDF-4, parallel HDF5, PnetCDF and Fortran direct access, behind one interface of six calls. |

## Release ab02e507

Wall time over `mpiexec`'s, with 8 ranks on 4 workers and `steps=40 record_every=4 --concurrent`. Each cell is one run on 4 CPUs of a loaded host.

| Pattern | Fortran | NetCDF-4 | HDF5 | PnetCDF | Bytes written and read, per byte of the program |
|---|---|---|---|---|---|
| `means` | 1.87 | 1.75 | 1.90 | 1.87 | 2.6-2.9 and 1.2-1.8 |
| `preallocated` | 1.92 | 1.87 | 1.86 | 2.19 | 1.7-2.4 and 0.8-1.4 |
| `alternating` | 2.70 | 3.01 | 2.46 | 2.53 | 2.1-2.8 and 0.7-0.9 |
| `server` | 1.43 | 1.46 | 1.60 | not finished | 1.0-1.2 and 0.5-0.6 |

For `means`, 4.3 to 5.7 s of the added 8 to 13 s follow the last step. With a shared restart, the longest step takes 16 s.
