#!/bin/bash
# Each node has a cgroup limit of 160 MiB, the state has 30 MiB, and core dumps go to a handler that discards them. Both ranks crash
# once. CONTROL=1 disables core dumps. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
{ echo "is_control=${CONTROL:-}"; cat "$case_directory/guest.sh"; } | run_with_memory_limits
