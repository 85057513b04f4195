#!/bin/bash
# Each node has a cgroup limit of 160 MiB, in which the state of 100 MiB fits only with shared pages. Its holder is killed, and a
# scrub notices that. CONTROL=1 kills no holder. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
{ echo "is_control=${CONTROL:-}"; cat "$case_directory/guest.sh"; } | run_with_memory_limits
