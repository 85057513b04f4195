#!/bin/bash
# The file system of slurm-N.out is over its quota from before a take-over until after it, while the job's own is fine.
# The text that the first command has delayed must appear in one of the two files. CONTROL=1 has no such error. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/fault_mount.sh"
logs=$work_directory/logs
mkdir "$logs" "$work_directory/campaign" "$work_directory/reference"
quota_error_number=122
FAULT_ERRNO=$quota_error_number FAULT_TRIGGERS=$work_directory "$work_directory/fault_file_system" "$logs" "$logs" 2> /dev/null &
trap 'cd /; umount --lazy "$logs"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
wait_until 30 mountpoint -q "$logs" || exit 2
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
(cd "$work_directory/reference" && "$respare" run --ranks 2 -- "$model" 0 > stdout 2> /dev/null < /dev/null) || exit 2

cd "$work_directory/campaign" || exit 2
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=$logs/%j.out --error=%j.err
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events \$SLURM_JOB_ID.jsonl "\$@" -- $model 0
echo \$? > \$SLURM_JOB_ID.status
SCRIPT
for step in 20 40; do export "GATE_FILE_$step=$work_directory/gate-$step"; touch "$work_directory/gate-$step"; done
first_job=$(sbatch --parsable job.sbatch)
wait_until 40 grep -qs 'rank 1 step 18:' "$logs/$first_job.out" || exit 2
if [ -z "${CONTROL:-}" ]; then
    printf ' write ' > "$work_directory/pattern"
    mv "$work_directory/pattern" "$work_directory/fail-all"
fi
rm "$GATE_FILE_20"
has_saved_step_38() { grep -qs 'step 38:' .respare/run-*/stdout/rank-1.log; }
wait_until 30 has_saved_step_38 || exit 2
[ -n "${CONTROL:-}" ] || wait_until 30 grep -q 'stdout is delayed' "$first_job.err" || exit 2

second_job=$(sbatch --parsable job.sbatch --take-over)
wait_until 40 has_events "$second_job.jsonl" job_taken_over 1 || exit 2
# A first command that waits for the file system has no event.
wait_until 10 grep -q 'has taken the job over' "$first_job.err" 2> /dev/null || true
rm -f "$work_directory/fail-all" "$GATE_FILE_40"
wait_until 40 has_job_ended "$first_job" || exit 2
wait_until 40 has_job_ended "$second_job" || exit 2

cat "$logs/$first_job.out" "$logs/$second_job.out" > "$work_directory/stdout"
echo "status $(cat "$second_job.status"), $(wc -l < "$work_directory/stdout") of $(wc -l < ../reference/stdout) lines"
[ "$(cat "$second_job.status")" = 0 ] || { cat ./*.err; exit 1; }
cmp "$work_directory/stdout" ../reference/stdout && exit 0
grep -h stdout ./*.err | cut -c 1-200
echo "THE TAKE-OVER HAS DROPPED THE DELAYED STDOUT"
exit 1
