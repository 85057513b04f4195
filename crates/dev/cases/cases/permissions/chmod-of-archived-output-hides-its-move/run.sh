#!/bin/bash
# A consumer moves a closed, published output of 100 KiB to an archive, and then changes the mode of the archived file. The
# program's next append must start a new file, as under mpiexec. CONTROL=1 leaves out the chmod.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
umask 022

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    mkdir archive
    close_gate 5
    timeout -k 5 60 "$@" "$model" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    # The stdout of an epoch follows all of its files.
    wait_until grep -qs closed "$PWD.stdout"
    mv chunk.txt archive/chunk.1.txt
    [ -n "${CONTROL:-}" ] || chmod g+w archive/chunk.1.txt
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    grep old_length "$PWD.stdout" || true
    echo "row_count=$(cat chunk.txt 2> /dev/null | wc -l)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 old_length=0 row_count=1024" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 10s -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ] || { grep -h 'respare:' "$work_directory"/launch.*.stderr | tail -n 2; exit 1; }
