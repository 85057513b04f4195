#!/bin/bash
# 48 MPICH ranks over TCP must start under a hard limit of 1,024 open files, as they do under mpiexec.
# CONTROL=1 sets a hard limit of 4,096.
. "$(dirname "$0")/../../common/common.sh"
rank_count=48
hard_limit=1024
[ "${CONTROL:-}" != 1 ] || hard_limit=4096
mpicc.mpich -O1 "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch"
# UCX uses this transport between the hosts of an Ethernet cluster.
export UCX_TLS=tcp,self
ulimit -Sn 1024 && ulimit -Hn $hard_limit || exit 2

expected=rank_sum=$((rank_count * (rank_count - 1) / 2))
if [ "${RUN_MPIEXEC:-}" = 1 ]; then
    # MPICH 4 can hang in MPI_Finalize over TCP, so only the output counts.
    timeout 60 mpiexec.mpich -n $rank_count "$model" < /dev/null | grep -x "$expected" || exit 2
fi
status=0
timeout 100 "$respare" run --ranks $rank_count --ranks-per-node 8 -- "$model" < /dev/null > ../stdout 2> ../stderr || status=$?
if [ $status = 0 ] && [ "$(cat ../stdout)" = "$expected" ]; then echo RIGHT; exit 0; fi
echo "WRONG: status=$status, hard_limit=$hard_limit"
grep -h -m 1 'maximal number of files' ../stdout ../stderr | cut -c 1-220
tail -n 1 ../stderr
exit 1
