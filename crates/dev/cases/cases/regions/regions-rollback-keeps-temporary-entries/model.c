/* Registers one sum. With argv[1], each step creates the directory argv[1].STEP, which no other step uses. */
#include <mpi.h>
#include <respare.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#include "gate.h"

int main(int argc, char **argv) {
    uint64_t step = 0;
    long sum = 0;
    char path[RESPARE_MAX_PATH];
    MPI_Init(&argc, &argv);
    if (respare_init() < 0 || respare_protect("sum", &sum, sizeof sum) < 0 || respare_restore(&step) < 0) return 1;
    for (; step < 150; step++) {
        do respare_checkpoint(step);
        while (is_gate_closed(step));
        MPI_Barrier(MPI_COMM_WORLD);
        sum += step;
        if (argc > 1) {
            snprintf(path, sizeof path, "%s.%d", argv[1], (int)step);
            if (mkdir(path, 0777)) return perror(path), 1;
        }
        usleep(20000);
    }
    printf("sum %ld\n", sum);
    respare_finalize();
    return MPI_Finalize();
}
