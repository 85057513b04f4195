#!/bin/bash
# Job A and an outside process both append to results.txt, which must end A with status 1 and keep its version.
# Job B starts in the same directory while A publishes. CONTROL=1 starts B after A has ended.
source "$(dirname "$0")/../../common/common.sh"
compile_c
mkdir "$work_directory/case" && cd "$work_directory/case"
echo header > results.txt

wait_until() { for _ in $(seq 8000); do "$@" && return; sleep 0.005; done; echo "INVALID CASE: timeout of $*"; exit 2; }

timeout -s KILL 60 "$respare" run --ranks 1 --checkpoint-interval 10m -- "$model" A 2000 < /dev/null 2> ../a.stderr &
job_pid=$!
wait_until test -e A.field.0
echo outside_line >> results.txt
status=0
[ -z "${CONTROL:-}" ] || wait $job_pid || status=$?
timeout -s KILL 60 "$respare" run --ranks 1 -- "$model" B 0 < /dev/null 2> ../b.stderr || true
[ -n "${CONTROL:-}" ] || wait $job_pid || status=$?

copy_count=$(grep -rl result_of_A . | wc -l)
echo "expected: job A has status 1, and its line is in an unpublished file"
echo "got: status=$status files_with_its_line=$copy_count results.txt=$(xargs < results.txt)"
echo "job A: $(tail -n 1 ../a.stderr)"
grep -m 1 'results.txt' ../b.stderr | sed 's/^/job B: /' || true
[ "$copy_count" -gt 0 ]
