#!/bin/bash
# A healthy job with 64 MiB of state is taken over by a command whose cgroup limit of 240 MiB holds the copies of the shard and of
# the parity, but not the restored rank. CONTROL=1 gives it 700 MiB. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then memory_limit=700M; else memory_limit=240M; fi
{ echo "memory_limit=$memory_limit"; cat "$case_directory/guest.sh"; } | run_with_memory_limits
