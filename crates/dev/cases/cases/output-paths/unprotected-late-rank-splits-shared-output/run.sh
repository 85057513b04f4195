#!/bin/bash
# Under mpiexec, rank 1 first asks for two shared names after rank 0 has called respare_finalize. Both must still write
# one record. CONTROL=1 lets rank 0 finalize later.
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/run" && cd "$work_directory/run"
printf older | tee created > appended
timeout 30 "${mpiexec[@]}" -n 3 "$model" > ../log 2>&1 < /dev/null || { echo "INVALID CASE: $(tail -n 3 ../log)"; exit 2; }
actual="$(cat created appended | tr '\0' _) $(find . -mindepth 1 | wc -l)"
echo "content and entry count: expected 01older01 2; got $actual"
[ "$actual" = "01older01 2" ]
