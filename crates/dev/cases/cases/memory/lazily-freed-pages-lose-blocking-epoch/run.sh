#!/bin/bash
# No fault. Each node has a cgroup limit of 162 MiB, of which a tmpfs file takes 40 MiB on the workers, as MPI's segments do. Half of
# a rank's 62 MiB is freed with MADV_FREE, as some allocators do. CONTROL=1 frees it with MADV_DONTNEED. Needs QEMU.
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/virtual_machine.sh"
cc -O2 -I"$include_directory" "$case_directory/model.c" -o "$model" -L"$build_directory" -lrespare
if [ -n "${CONTROL:-}" ]; then release_mode=eager; else release_mode=lazy; fi
{ echo "release_mode=$release_mode"; cat "$case_directory/guest.sh"; } | run_with_memory_limits
