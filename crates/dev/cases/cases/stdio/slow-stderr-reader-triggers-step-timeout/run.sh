#!/bin/bash
# A reader takes 50 KiB/s of stderr, as a terminal on a slow link does, until the job has ended or for 45 s. The time in which
# respare holds a rank for that reader must not end the job by --step-timeout. CONTROL=1 reads at full speed.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
mpicc.mpich -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2

read_slowly() {
    while [ -z "${CONTROL:-}" ] && [ $SECONDS -lt 45 ] && ! grep -qs '"event":"job_finished"' ../events.jsonl; do
        dd bs=5k count=1 status=none
        sleep 0.1
    done
    cat
}

timeout -s KILL 100 "$respare" run --ranks 2 --checkpoint-interval 1s --step-timeout 5s --events ../events.jsonl -- "$model" \
    < /dev/null 2>&1 > ../stdout | read_slowly > ../stderr
status=${PIPESTATUS[0]}
[ "$status" != 0 ] || exit 0
grep -a 'the job failed.*step timeout' ../stderr || { echo "INVALID CASE: status $status"; exit 2; }
echo "WRONG: the slow reader has ended the job with status $status"
exit 1
