# Sourced after common.sh, in a private mount namespace.

# replace_glibc VERSION: mounts the loader and the libraries of glibc 2.39 or 2.41 over the system's.
replace_glibc() {
    local prefix=${RESPARE_TEST_MPI_DIRECTORY:-/opt/respare-test-mpi}/glibc-$1
    local directory=$prefix/x86_64-conda-linux-gnu/sysroot/lib64
    [ "$1" != 2.41 ] || directory=$prefix/usr/lib/x86_64-linux-gnu
    # The loader and libc must change together, so one process makes all mounts.
    python3 - "$directory" <<'PYTHON' || exit 2
import ctypes, sys
MS_BIND = 4096
mount = ctypes.CDLL(None).mount
for name in "ld-linux-x86-64.so.2 libc.so.6 libm.so.6 libdl.so.2 libpthread.so.0 librt.so.1 libresolv.so.2 libutil.so.1".split():
    assert mount(f"{sys.argv[1]}/{name}".encode(), f"/usr/lib/x86_64-linux-gnu/{name}".encode(), None, MS_BIND, None) == 0
PYTHON
    [ "$(getconf GNU_LIBC_VERSION)" = "glibc $1" ] || exit 2
}
