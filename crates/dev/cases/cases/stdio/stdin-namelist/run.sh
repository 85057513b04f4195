#!/bin/bash
# Rank 0 reads its namelist from stdin, as under `mpiexec ./model < input`.
. "$(dirname "$0")/../../common/common.sh"
compile_fortran
cd "$work_directory"
echo '&parameters viscosity=5.0 /' > input
actual=$("$build_directory/respare" run --ranks 2 -- "$model" < input 2> /dev/null)
echo "stdin: result=$actual expected=50.0"
[ "$actual" = 50.0 ]
