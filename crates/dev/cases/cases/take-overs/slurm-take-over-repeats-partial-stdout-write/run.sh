#!/bin/bash
# The disk of the first command's stdout fills in the middle of a write, and stays full during a take-over. The two commands must
# print each byte once. CONTROL=1 has a larger disk. Needs root.
# shellcheck disable=SC1091,SC2154,SC2317
source "$(dirname "$0")/../../common/slurm_cluster.sh"
source "$(dirname "$0")/../../common/common.sh"
logs=$work_directory/logs
mkdir "$logs" "$work_directory/campaign" "$work_directory/reference"
mount -t tmpfs -o "size=${CONTROL:+6}4k" tmpfs "$logs" || exit 2
trap 'cd /; umount --lazy "$logs"; [ -n "${KEEP_WORK_DIRECTORY:-}" ] || rm -rf "$work_directory" || true' EXIT
ISOLATE_NODES=1 start_slurm_cluster 6 KillWait=5
mpicc.openmpi -O1 -I"$common_directory" "$common_directory/campaign_model.c" -o "$model"
(cd "$work_directory/reference" && "$respare" run --ranks 2 -- "$model" 0 > stdout 2> /dev/null < /dev/null) || exit 2
# The disk has room for 20 lines and 3 bytes.
filler_bytes=$((4096 - $(head -n 20 "$work_directory/reference/stdout" | wc -c) - 3))
head -c $filler_bytes /dev/zero > "$logs/first"

cd "$work_directory/campaign" || exit 2
cat > job.sbatch <<SCRIPT
#!/bin/bash
#SBATCH --nodes=3 --exclusive --no-kill --time=10 --output=%j.err
respare run --ranks 2 --ranks-per-node 1 --parity 1 --checkpoint-interval 1s --events \$SLURM_JOB_ID.jsonl "\${@:2}" -- $model 0 >> "\$1"
echo \$? > \$SLURM_JOB_ID.status
SCRIPT
close_gate 30
first_job=$(sbatch --parsable job.sbatch "$logs/first")
wait_until 40 grep -qsa 'stdout is delayed\|rank 1 step 28:' "$first_job.err" "$logs/first" || exit 2
second_job=$(sbatch --parsable job.sbatch second --take-over)
wait_until 40 has_events "$second_job.jsonl" job_taken_over 1 || exit 2
wait_until 40 has_job_ended "$first_job" || exit 2
open_gates
wait_until 40 has_job_ended "$second_job" || exit 2
[ "$(cat "$second_job.status")" = 0 ] || { cat ./*.err; exit 2; }

tail -c +$((filler_bytes + 1)) "$logs/first" | cat - second > stdout
echo "expected $(wc -c < ../reference/stdout) bytes, got $(wc -c < stdout)"
diff ../reference/stdout stdout | head -n 8
cmp -s ../reference/stdout stdout && exit 0
[ "$(wc -c < stdout)" -le "$(wc -c < ../reference/stdout)" ] || echo "THE TAKE-OVER HAS REPEATED A PART OF A WRITE"
exit 1
