#!/bin/bash
# While the job runs, the user moves its finished, published history files to an archive with `find` and `mv`. The archive must
# get their content, as under mpiexec. With CONTROL=1 the program has not listed its directory.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
event_log=$work_directory/events.jsonl

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")"
    mkdir "$PWD.archive"
    close_gate 10
    timeout -k 5 60 "$@" "$model" "$([ -n "${CONTROL:-}" ] || echo list)" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    wait_until grep -qs closed "$PWD.stdout"
    # Later epochs evict the working copies.
    [ "$1" != "$respare" ] || wait_until has_event_count "$event_log" epoch_saved $(($(grep -c epoch_saved "$event_log") + 3))
    # The order of `find` depends on the file system. This is one in which `.respare` is last.
    find . -name 'history.*.txt' | LC_ALL=C sort --reverse | xargs -I{} mv {} "$PWD.archive"
    open_gates
    wait $! && echo status=0 || echo "status=$?"
    echo "archived_line_count=$(cat "$PWD.archive"/* | wc -l)"
}

expected=$(run_job "${mpiexec[@]}" -n 1 | xargs)
[ "$expected" = "status=0 archived_line_count=20" ] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
actual=$(run_job "$respare" run --ranks 1 --checkpoint-interval 300ms --events "$event_log" -- | xargs)
printf 'expected %s\ngot      %s\n' "$expected" "$actual"
[ "$actual" = "$expected" ]
