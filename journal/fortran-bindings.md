# Fortran interfaces under process images

**Problem.** `mpif.h`, `use mpi` and `use mpi_f08` are libraries of their own above the C library. In
the upper half that C library is never initialized, and its public functions are redirected. A binding
that touches anything else reads an uninitialized object, or dereferences a virtual handle.

## What the bindings use
Found with `nm -D -u`, `objdump` and the sources of Open MPI 4.1.4 and 5.0.11 and MPICH 4.0.2 and 5.0.2.

| Library | Beyond the public C interface |
|---|---|
| Open MPI 4 | Fields of objects, inlined and therefore invisible to `nm`: `req_f_to_c_index` in all nine completion calls, `grp_f_to_c_index` in seven group constructors, the size of a communicator in `Alltoallw`, flags of operations and generalized requests. Private functions for attributes and error handlers. |
| Open MPI 5 | The same, three info queries, and 19 nonblocking or persistent collectives that write `release_arrays` into the request. |
| MPICH 4, Intel MPI | `MPII_*_get_attr`, `MPII_*_set_attr`, `MPII_Keyval_set_proxy`, `MPII_Grequest_set_lang_f77`. Intel also has `MPII_Op_set_f08`, and converts handles with MPI 5's `MPI_Comm_fromint`. |
| MPICH 5 | The same `MPII_` functions, and `MPIX_Op_create_x` and `MPIX_*_create_errhandler_x`. |

In both families `mpi_f08` ends in the same places, and all spellings of a name are aliases of one
address. No sentinel is registered by `MPI_Init`: Open MPI compares with the addresses of common blocks,
and MPICH's bindings register them on their own first call.

## Options
| | Verdict |
|---|---|
| Generate all Fortran bindings | Not built. It needs each compiler's names, logical values, string lengths and array descriptors, and about 500 functions for each of three interfaces. |
| Give virtual handles the layout of Open MPI's structures | Not built. The offsets differ by version and configuration, and a wrong one is silent. |
| **Patch the entries of the bindings in the table, and keep the others** | Chosen. 36 of Open MPI's go through one converter that the table of C functions drives. |

A virtual handle is the same small integer in C and Fortran, so a binding of a future version that reads
a field faults instead of reading a wrong value. The private functions that remain fail by name.

## Wrong guesses
- MPICH 5's `MPII_op_create` shows in `objdump`, but is not exported. The first run failed by name in
  `MPIX_Op_create_x`. The bindings above it are patched instead.
- `MPII_Op_set_f08` looked like a flag without effect, and the first version ignored it. A native probe
  showed that Intel MPI then passes the two buffer pointers by reference, so ignoring it would have
  corrupted memory. Intel's `mpi_f08` exists only for its own compiler; a C program tests this one call.
- Loading Open MPI's Fortran library at `MPI_Init`, for programs that `dlopen` Fortran code later, would
  change which definition of `MPI_IN_PLACE` it binds to. The search is repeated in `MPI_*_f2c` instead.
  If the very first call through a late library is one of those in the table, the search finds that
  function among its callers and fails by name. `MPI_Op_create` as the first call converts no handle before
  it writes a field, and still faults unless a `c2f` or `f2c` call has followed the `dlopen`.
