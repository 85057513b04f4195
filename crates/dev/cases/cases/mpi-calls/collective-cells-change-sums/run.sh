#!/bin/bash
# Like Cray MPICH, a mock gives its 8 shared-memory cells to the first communicators that use them, and sums in another order there.
# A restore must not change the sums. If respare's variable does not disable the cells, the job must be refused. CONTROL=1 kills no worker.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../../common/common.sh"
cd "$work_directory"
# respare takes all functions from one library, so the mock forwards the others to MPICH.
nm -D --defined-only "$(gcc -print-file-name=libmpich.so)" | awk '$2 ~ /[TW]/ && $3 ~ /^PMPIX?_/ {print substr($3, 2)}' |
    grep -vxE 'MPI_(Comm_free|Barrier|Bcast|Allreduce)' | awk '
    BEGIN { print "#define _GNU_SOURCE\n#include <dlfcn.h>" }
    { printf "__attribute__((used)) static void *target_%s;\n", $1
      printf "__asm__(\".text; .p2align 4; .globl P%s; .weak %s; .type P%s,@function; .type %s,@function; P%s: %s: jmp *target_%s(%%rip)\");\n", $1, $1, $1, $1, $1, $1, $1
      body = body sprintf("target_%s = dlsym(RTLD_NEXT, \"P%s\");\n", $1, $1) }
    END { print "int MPIR_Dup_fn(int c, int k, void *e, void *in, void **out, int *flag) { *out = in; *flag = 1; return 0; }"
          print "__attribute__((constructor)) static void resolve_targets(void) {\n" body "}" }' > forwarders.c
mpicc.mpich -shared -fPIC -Wl,--no-as-needed "$case_directory/cells.c" forwarders.c -o libmpi_cells.so
python3 "$case_directory/case.py" "$build_directory" "$work_directory" "$case_directory" "$include_directory"
