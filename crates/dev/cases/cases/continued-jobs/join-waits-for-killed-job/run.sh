#!/bin/bash
# An earlier job was killed in the launch directory. `agent --join` starts before the next job, as a second
# Slurm job can. CONTROL=1 removes the state of the killed job.
# shellcheck source-path=SCRIPTDIR disable=SC2119,SC2154,SC2016
source "$(dirname "$0")/../../common/common.sh"
source "$(dirname "$0")/../../common/job_events.sh"
mpicc.openmpi -DSTEP_COUNT=600 -I"$common_directory" "$common_directory/result_writer.c" -o "$model"
mkdir "$work_directory/case" && cd "$work_directory/case" || exit 2
"$respare" run --ranks 2 --events ../first.jsonl -- "$model" < /dev/null &> /dev/null &
wait_until has_event_count ../first.jsonl epoch_saved 1
{ kill -KILL $! && wait $!; } 2> /dev/null || true
is_job_dead() { ! "$respare" status &> /dev/null; }
wait_until is_job_dead
[ -z "${CONTROL:-}" ] || rm -r .respare
"$respare" agent --join --ranks 2 -- "$model" < /dev/null &> ../spare.log &
spare_pid=$!
wait_until grep -q nanosleep "/proc/$spare_pid/wchan"
"$respare" run --ranks 2 --events ../second.jsonl -- "$model" < /dev/null &> /dev/null || exit 2
kill -KILL $spare_pid 2> /dev/null || true
tail -n 1 ../spare.log
node_count=$(grep -c '"node_started"' ../second.jsonl)
echo "expected: 8 nodes; got: $node_count"
[ "$node_count" = 8 ]
