#!/bin/bash
# A script under `salloc --nodes=1` on a login node sends SIGTERM to `respare run`, as `timeout` or `kill` does. The ranks must
# get it and write their restart. CONTROL=1 allocates three nodes. Needs root.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
ISOLATE_NODES=1 start_slurm_cluster 3
hostname login
node_count=1
[ -z "${CONTROL:-}" ] || node_count=3
enter_user_directory launch
cat > ../script <<SCRIPT
respare run --ranks 2 --parity 1 --spares 0 -- $model 2> stderr &
until grep -qs 'handler installed' stderr; do sleep 0.1; done
kill -TERM \$!
wait \$!
echo \$? > ../launch/status
SCRIPT
run_as_user timeout 60 salloc --quiet --nodes=$node_count --exclusive --no-kill bash ../script < /dev/null || exit 2
[ "$(cat status)" = 0 ] && [ -e restart ] && exit 0
tail -n 4 stderr
echo "WRONG: SIGTERM gave no restart file, and the status $(cat status)"
exit 1
