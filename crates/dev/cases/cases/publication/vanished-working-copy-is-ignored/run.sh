#!/bin/bash
# While the job runs, `find . -exec gzip` compresses the closed history files. CONTROL=1 keeps it out of .respare.
source "$(dirname "$0")/../../common/common.sh"
compile_c

# run_job LAUNCHER...: prints the exit status and the content of all history files, compressed or not.
run_job() {
    cd "$(mktemp -d "$work_directory/case.XXXX")"
    timeout -s KILL 40 "$@" "$model" < /dev/null 2> "$PWD.stderr" &
    for _ in $(seq 600); do ! grep -qs 'closed history.3' "$PWD.stderr" || break; sleep 0.05; done
    find . ${CONTROL:+-maxdepth 1} -name 'history.*.txt' -exec gzip {} +
    wait $! && echo status=0 || echo "status=$?"
    find . -name 'history.*' | sort | xargs -r zcat -f
}

expected=$(run_job "${mpiexec[@]}" -n 2 | xargs)
actual=$(run_job "$respare" run --ranks 2 --checkpoint-interval 1m -- | xargs)
printf 'expected %s, or a status other than 0\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || [[ $actual != status=0* ]]
