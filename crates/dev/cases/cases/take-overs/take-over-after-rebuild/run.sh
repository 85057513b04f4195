#!/bin/bash
# The user rebuilds or removes the program's files while a job runs, which does not affect a job of mpiexec. Two
# take-overs must continue with the first versions. CONTROL=1 changes no file.
# shellcheck source-path=SCRIPTDIR disable=SC2154
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
for version in 1 2; do
    mkdir "$work_directory/$version" && cd "$work_directory/$version"
    cc -shared -fPIC -DLIBRARY -DFORCING=0.00$version "$case_directory/model.c" -o libforcing.so
    options=(-O1 -I"$common_directory" -I"$include_directory" "-DFORCING=0.00$version" "$case_directory/model.c")
    options+=(-L. -lforcing "-Wl,-rpath,\$ORIGIN")
    mpicc.openmpi "${options[@]}" -o model
    mpicc.openmpi "${options[@]}" -DREGIONS "${link_options[@]}" -o regions
    for name in model regions; do printf '#!/bin/sh\n./%s\necho script %s\n' $name $version > $name.sh; done
    chmod +x ./*.sh
done

# start_job NAME [OPTION...]
start_job() {
    "$respare" run --ranks 2 --parity 1 --spares 0 --checkpoint-interval 1h --failure-timeout 5s --events "$1.jsonl" \
        --snapshot "$snapshot" "${@:2}" -- "$program" > "$1.out" 2> "$1.err" < /dev/null &
}
check_status() {
    local status=0
    wait "$2" || status=$?
    [ $status = "$3" ] || { echo "$variant: the $1 command exits with $status, expected $3"; tail -n 30 ./*.err; exit 1; }
}
# shellcheck disable=SC2317
has_recovered_or_ended() { has_event_count "$1.jsonl" recovery_completed 1 || ! kill -0 "$2" 2> /dev/null; }

for variant in ${VARIANTS:-model:install model:remove model.sh:install regions:install regions.sh:install}; do
    cp -r "$work_directory/1" "$work_directory/${variant/:/-}" && cd "$work_directory/${variant/:/-}"
    [[ $variant = regions* ]] && snapshot=regions || snapshot=image
    program=./${variant%:*}
    expected=$(STEP_MICROSECONDS=0 "${mpiexec[@]}" -n 2 "$program" < /dev/null | sort)
    close_gate 10
    start_job first
    previous_pid=$!
    wait_until has_event_count first.jsonl epoch_saved 1
    if [ -z "${CONTROL:-}" ]; then
        # Like the linker, install replaces a file with a new inode.
        if [ "${variant#*:}" = remove ]; then rm "$program"; else install ../2/* .; fi
    fi
    for name in second third; do
        start_job $name --take-over
        pid=$!
        wait_until has_recovered_or_ended $name $pid
        has_event_count $name.jsonl recovery_completed 1 || { open_gates; check_status $name $pid 0; }
        check_status previous $previous_pid 75
        previous_pid=$pid
    done
    open_gates
    check_status third "$pid" 0
    diff <(echo "$expected") <(sort {first,second,third}.out)
done
