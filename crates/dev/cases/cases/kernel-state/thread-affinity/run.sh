#!/bin/bash
# dmtcp/dmtcp#605: threads that are bound to CPUs keep their binding after a restore. Needs two CPUs.
. "$(dirname "$0")/../../common/common.sh"
export OMP_WAIT_POLICY=passive
compile_c -fopenmp
compare_runs explicit --separate-output --timeout 30 --command "$model" explicit
compare_runs omp-proc-bind --separate-output --timeout 30 --command env OMP_PROC_BIND=close OMP_PLACES=threads "$model"
exit "$((failure_count > 0))"
