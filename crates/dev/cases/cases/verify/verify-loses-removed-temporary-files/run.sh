#!/bin/bash
# Under verify, the program removes a temporary tree that has a read-only directory, or two hard links to one file.
# With CONTROL=1 it has neither.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/job_events.sh"
mpicc.openmpi -O1 -I"$common_directory" "$case_directory/model.c" -o "$model"
mkdir "$work_directory/launch"
cd "$work_directory/launch" || exit 2
cp "$respare" "$work_directory/respare"
chown -R 61017 "$work_directory"
run_as_user() {
    HOME=$work_directory TMPDIR=$work_directory setpriv --reuid 61017 --regid 61017 --clear-groups "$@"
}
for setup in 'chmod -R a-w ../scratch' 'ln -f ../scratch/grid ../scratch/latest'; do
    rm -rf ../scratch
    run_as_user sh -c 'mkdir ../scratch; seq 9 > ../scratch/grid; seq 9 > ../scratch/latest'
    [ -n "${CONTROL:-}" ] || run_as_user sh -c "$setup"
    run_as_user timeout -s KILL 90 ../respare verify --ranks 2 --restores 2 -- \
        "$model" 'chmod u+w ../scratch; rm -rf ../scratch' < /dev/null &> ../log || tail -n 1 ../log
    if [ ! -e ../scratch/grid ] || [ ! -e ../scratch/latest ]; then
        echo "WRONG: verify has not restored the user's file, after $setup"
        failure_count=$((failure_count + 1))
    fi
done
exit $((failure_count > 0))
