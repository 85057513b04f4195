#include <sys/resource.h>
#include "gate.h"

int main(int argc, char **argv) {
    struct rlimit limit;
    MPI_Init(&argc, &argv);
    getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = atoi(argv[1]);
    setrlimit(RLIMIT_NOFILE, &limit);
    for (long step = 0; step < 30; step++) {
        wait_at_gate(step);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return 0;
}
