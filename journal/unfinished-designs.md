# Designs that are built but not adopted

Their commits are in the history, and none of their code is in the tree. `git diff RANGE | git apply --3way` applies one.

| Design | Range | Why it is not adopted |
|---|---|---|
| `--take-over`, `--on-finish`, and a drain of several nodes in one generation | `5432df57..c6745d3c` | It replaces every drain, and has had no full test run, no stress runs and no independent test. |
| Linked inputs, directory attributes, and a file that a power loss has set back | `cdd031ff..ddcedc95` | It has had no full test run. |
| A stripe gives a parity node to another only once simultaneous failures are known. `plan` already assumes this. | `cdd031ff..04e9d2af` | It has had no full test run. |
| `MPI_APPNUM` for `libmpi_abi` with regions, and exclusive CPUs for the tests of cuts and hangs | `cdd031ff..3a06f868` | It has had no full test run. |
