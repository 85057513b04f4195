/* Prints one sum per step. argv[1] selects an action at step 3: "freopen PATH" or "rename SOURCE TARGET". */
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

#include "gate.h"

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int step = 0, sum; step < 150; step++) {
        wait_at_gate(step);
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        printf("sum %d\n", sum);
        fflush(stdout);
        if (step == 3 && argc == 3 && !strcmp(argv[1], "freopen") && !freopen(argv[2], "w", stdout)) return 1;
        if (step == 3 && argc == 4 && !strcmp(argv[1], "rename") && rename(argv[2], argv[3])) return 1;
        usleep(20000);
    }
    return MPI_Finalize();
}
