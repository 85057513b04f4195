#!/bin/bash
# Needs root. In a private mount namespace, glibc 2.39 replaces the system's, and an ordinary MPI program runs under
# mpiexec and under respare with a kill. CONTROL=1 keeps the system's glibc, which must be older than 2.39.
[ -n "${IS_IN_NAMESPACE:-}" ] || IS_IN_NAMESPACE=1 exec unshare --mount bash "$0" "$@"
source "$(dirname "$0")/../../common/common.sh"
source "$common_directory/glibc.sh"
compile_c
[ -n "${CONTROL:-}" ] || replace_glibc 2.39
compare_runs "glibc-$(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)" --kill-steps 60 --command "$model"
exit $((failure_count > 0))
