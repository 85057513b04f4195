#!/usr/bin/env bash
# Runs one host's agent of a `gyre` job, and samples the host once per second until the agent ends.
# Give every host the same arguments, and a working directory with the same path.
set -euo pipefail
if [ $# -lt 7 ]; then
    echo "usage: $0 RESPARE GYRE LOG_DIRECTORY INTERFACE STATE_MIB END_UNIX_TIME AGENT_OPTION..." >&2
    exit 2
fi
respare=$1 gyre=$2 log_directory=$3 interface=$4 state_mib=$5 end_time=$6
shift 6
step_mib=$((state_mib / 30 + 1))
mkdir -p "$log_directory"

# Prints the time, the first 8 CPU counters of /proc/stat, and the bytes that the interface has sent.
sample_host() {
    while true; do
        echo "$EPOCHREALTIME $(awk 'NR == 1 {print $2, $3, $4, $5, $6, $7, $8, $9}' /proc/stat)" \
            "$(cat "/sys/class/net/$interface/statistics/tx_bytes")"
        sleep 1
    done
}
sample_host >"$log_directory/samples" &
trap 'kill $!; gzip --force "$log_directory/stderr"' EXIT

RESPARE_LOG=info,respare_transfer=debug,respare_supervisor=debug "$respare" agent --interface "$interface" \
    --events "$log_directory/events" "$@" -- "$gyre" "$state_mib" "$step_mib" "$end_time" \
    >"$log_directory/stdout" 2>"$log_directory/stderr"
