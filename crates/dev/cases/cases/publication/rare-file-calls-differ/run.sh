#!/bin/bash
# Rarely used file calls must have the results that they have under mpiexec. CONTROL=1 makes none of them.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.mpich -O1 -w -D_GNU_SOURCE -pthread -I"$common_directory" "$case_directory/model.c" -o "$model"
export REQUEST_FILE=$work_directory/request FIFO_FILE=$work_directory/fifo
mkfifo "$FIFO_FILE"

# run_job LAUNCHER...
run_job() {
    cd "$(mktemp -d "$work_directory/launch.XXXX")" || exit 2
    mkdir -p tree/leaf
    touch input tree/leaf/file
    python3 -c 'import os; os.setxattr("tree", "user.project", b"ocean")' || exit 2
    # Not every file system has this flag.
    chattr +d tree 2> /dev/null || true
    timeout -k 5 60 "$@" "$model" "$variant" < /dev/null > "$PWD.stdout" 2> "$PWD.stderr" &
    if [[ $variant = raw-* ]]; then
        wait_until test -e "$REQUEST_FILE"
        flock --nonblock input true && echo flock=free || echo flock=held
        python3 -c 'import fcntl; fcntl.lockf(open("input", "r+"), fcntl.LOCK_EX | fcntl.LOCK_NB)' 2> /dev/null &&
            echo lockf=free || echo lockf=held
        rm "$REQUEST_FILE"
    fi
    wait $! && echo status=0 || echo "status=$?"
    cat "$PWD.stdout"
}

variants=(invalid-flags linked-directory raw-flock raw-fcntl directory-attributes descriptor-limit fork-during-call)
[ -z "${CONTROL:-}" ] || variants=(none)
for variant in "${variants[@]}"; do
    expected=$(run_job mpiexec.mpich -n 1 | xargs)
    [[ $expected = *status=0*end ]] || { echo "INVALID CASE: mpiexec gave $expected"; exit 2; }
    actual=$(run_job "$respare" run --ranks 1 --failure-timeout 20s -- | xargs)
    if [ "$actual" = "$expected" ]; then echo "$variant: RIGHT: $actual"; continue; fi
    echo "$variant: WRONG: expected $expected; got $actual"
    failure_count=$((failure_count + 1))
done
[ "$failure_count" = 0 ]
