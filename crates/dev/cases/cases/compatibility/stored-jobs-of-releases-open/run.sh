#!/bin/bash
# This build continues the finished, chained and killed jobs of each release, which have changed and removed inputs.
# Each archive has one release's directories. With OLD_BUILD_DIRECTORY and RELEASE, that build runs the jobs instead,
# which then also write to a second file system. With STORE=1 too, the case only writes their directories to
# RELEASE.tar.xz. They contain the environment, so use `env -i`.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/shell_commands.sh"
export RELEASE STEP_SCRIPT=$case_directory/run_steps.sh
variants=(finished killed finished-chain killed-chain)
# Outside the launch directory, paths in /tmp are not staged.
root_directory=$(mktemp -d "$build_directory/respare-case.XXXXXX")
trap 'cd /; [ -z "${second_directory:-}" ] || umount "$second_directory"; rm -rf "$work_directory" "$root_directory"' EXIT

# enter_launch_directory DIRECTORY: sets `options` and `output_directory` for $variant.
enter_launch_directory() {
    mkdir -p "$1/launch"
    cd "$1/launch"
    options=(--ranks 1 --checkpoint-interval never) output_directory=.
    [[ $variant != *-chain ]] || options+=(--output-directory ../output --continue) output_directory=../output
    [ -z "${second_directory:-}" ] || export COPY_DIRECTORY=$second_directory/${1##*/}
}

create_inputs() {
    mkdir -p restart-0 ${COPY_DIRECTORY:+"$COPY_DIRECTORY"}
    echo 0 | tee restart-0/field pointer > history
    echo constant > grid
}

# run_steps RESPARE STEP_COUNT
run_steps() {
    timeout -s KILL 60 "$1" run "${options[@]}" -- "$model" "sh -e \"\$STEP_SCRIPT\" $2 || exit 2" < /dev/null > /dev/null 2>> ../stderr
}

# store_jobs RESPARE DIRECTORY: runs steps 1 to 6 of each variant in two jobs.
store_jobs() {
    for variant in "${variants[@]}"; do
        enter_launch_directory "$2/$variant"
        create_inputs
        run_steps "$1" 2 || { cat ../stderr; exit 2; }
        [[ $variant != killed* ]] || hold_publication "$output_directory/history"
        event_log=$2/$variant/events.jsonl
        respare=$1 start_job "${options[@]}" -- "$model" "sh -e \"\$STEP_SCRIPT\" 4 || exit 2"
        if [[ $variant == killed* ]]; then kill_held_publication; else wait "$launcher_pid" || exit 2; fi
        rm ../stderr
    done
}

list_files() { (cd "$1" && find . \( -name .respare -o -name stdout -o -name grid \) -prune -o -type f -exec grep -H . {} + | LC_ALL=C sort -s -t: -k1,1 | xargs); }

# check_jobs DIRECTORY: runs steps 7 and 8 of each variant, and compares the files with those of a plain run.
check_jobs() {
    local name expected_files expected_copies expected_stdout
    variant=plain enter_launch_directory "$1/plain"
    create_inputs
    sh -e "$STEP_SCRIPT" 8 > ../stdout
    expected_files=$(list_files .) expected_copies=$(list_files "${COPY_DIRECTORY:-.}")
    for name in "${variants[@]}"; do
        variant=$name enter_launch_directory "$1/$name"
        variant="$RELEASE $name"
        expected_stdout=$(xargs < "$1/plain/stdout")
        # The releases before 4d09dfa5 kept unpublished stdout only in memory.
        [[ $name != killed-chain || $RELEASE != @(0ff85c6|64bc346) ]] || expected_stdout="step 1 step 2 step 7 step 8"
        check_value "$("$respare" report --output - ../events.jsonl | grep -o '<dt>Failures</dt><dd>[0-9]*')" '<dt>Failures</dt><dd>0'
        run_steps "$respare" 2 || check_value "status $?: $(cat ../stderr)" "status 0"
        check_value "$(list_files "$output_directory")" "$expected_files"
        [ -z "${COPY_DIRECTORY:-}" ] || check_value "$(list_files "$COPY_DIRECTORY")" "$expected_copies"
        [[ $name != *-chain ]] || check_value "$(xargs < ../output/stdout/rank-0.log)" "$expected_stdout"
    done
}

if [ -n "${STORE:-}" ]; then
    store_jobs "$OLD_BUILD_DIRECTORY/respare" "$work_directory/jobs"
    tar --create --xz --format posix --numeric-owner --file "$case_directory/$RELEASE.tar.xz" --directory "$work_directory/jobs" .
elif [ -n "${OLD_BUILD_DIRECTORY:-}" ]; then
    second_directory=$root_directory/second
    mkdir "$second_directory"
    mount -t tmpfs tmpfs "$second_directory"
    store_jobs "$OLD_BUILD_DIRECTORY/respare" "$root_directory/${RELEASE:?}"
    check_jobs "$root_directory/$RELEASE"
else
    for archive in "$case_directory"/*.tar.xz; do
        RELEASE=$(basename "$archive" .tar.xz)
        release_directory=$work_directory/$RELEASE
        mkdir "$release_directory"
        tar --extract --no-same-owner --file "$archive" --directory "$release_directory" || exit 2
        check_jobs "$release_directory"
    done
fi
[ "$failure_count" = 0 ]
