#!/bin/bash
# Each command has its own TMPDIR on the shared file system, as with `export TMPDIR=$SCRATCH/tmp.$SLURM_JOB_ID`, and the
# second takes the program over. CONTROL=1 gives both the same TMPDIR.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
# Everything in /tmp and /var/tmp is temporary, whatever TMPDIR is.
scratch_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX") || exit 2
trap 'rm -rf "$scratch_directory" "$work_directory" || true' EXIT
[[ $(realpath "$scratch_directory") != /tmp/* && $(realpath "$scratch_directory") != /var/tmp/* ]] || exit 2
mkdir "$scratch_directory"/{launch,first,second} && cd "$scratch_directory/launch" || exit 2

# run_job TMPDIR_NAME [OPTION]
run_job() {
    local status=0
    TMPDIR=$(realpath "../$1") timeout 100 "$respare" run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1h \
        --events ../events.jsonl "${@:2}" -- "$model" < /dev/null >> ../stdout 2>> ../stderr || status=$?
    echo $status >> ../statuses
}
close_gate 600
run_job first &
wait_until has_event_count ../events.jsonl epoch_saved 1
run_job "$([ -n "${CONTROL:-}" ] && echo first || echo second)" --take-over &
wait_until test -s ../statuses
open_gates
wait
grep 'WARNING\|resumes\|job finished\|failed' ../stderr || true
actual="statuses $(xargs < ../statuses), line counts $(xargs < ../stdout)" expected="statuses 75 0, line counts 600 600"
echo "expected: $expected; got: $actual"
[ "$actual" = "$expected" ]
