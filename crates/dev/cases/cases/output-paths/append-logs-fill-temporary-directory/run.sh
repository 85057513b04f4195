#!/bin/bash
# A rank appends 1 MiB to each of 16 temporary files. respare's copies of those bytes must not stay in $TMPDIR once the
# files are removed, or once later epochs are published. CONTROL=1 writes without O_APPEND.
# shellcheck disable=SC1091,SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -o "$model" "$common_directory/file_operations.c"
flags=wca; [ -z "${CONTROL:-}" ] || flags="wc"

# shellcheck disable=SC2317
has_small_undo_log() { [ "$(find "$TMPDIR" -path "*/.respare-undo-*" -type f -size +64k 2> /dev/null | wc -l)" = 0 ]; }

# check_undo_log_size LABEL CHECKPOINT_INTERVAL OPERATION_BEFORE OPERATION_AFTER: PATH in an operation stands for each file.
check_undo_log_size() {
    export TMPDIR=$work_directory/$1/scratch
    mkdir -p "$TMPDIR" "$work_directory/$1/launch"
    cd "$work_directory/$1/launch" || exit 2
    for path in "$TMPDIR"/part.{1..16}; do
        printf '0 %s\n' "${3/PATH/$path}" "put $path $flags 0 1048576 1" "${4/PATH/$path}"
    done > operations
    echo "await 1" >> operations
    touch ../release
    timeout -s KILL 100 "$respare" run --ranks 2 --checkpoint-interval "$2" -- "$model" operations ../release \
        < /dev/null > /dev/null 2> ../stderr &
    wait_until grep -q "await 1" ../stderr
    if ! (wait_until has_small_undo_log > /dev/null); then
        echo "WRONG: $1: the undo log has $(du -shc "$TMPDIR"/.respare-undo-* | tail -n 1)"
        failure_count=$((failure_count + 1))
    fi
    truncate -s 1 ../release
    wait $! || { cat ../stderr; exit 2; }
}

check_undo_log_size removed 10m "stat PATH" "unlink PATH"
check_undo_log_size truncated-and-removed 10m "put PATH wct 0 1 1" "unlink PATH"
check_undo_log_size published 300ms "stat PATH" "stat PATH"
exit $((failure_count > 0))
