/* An MPI program whose files stay open: a buffered log per rank, and one file that all ranks write
 * and read. The steps become ever slower while the file argv[2] exists. */
#include <assert.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { SECTION_BYTES = 4096 };

int main(int argc, char **argv) {
    int rank, rank_count;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    char name[32];
    sprintf(name, "log-%d", rank);
    FILE *log = fopen(name, "w");
    int history = open("history", O_RDWR | O_CREAT, 0644);
    off_t start = rank * SECTION_BYTES;
    uint64_t sum = 0;
    assert(log && pwrite(history, &sum, sizeof sum, start) == sizeof sum);
    for (int step = 1; step <= atoi(argv[1]); step++) {
        for (int count = 0; count < step && access(argv[2], F_OK) == 0; count++) usleep(100000);
        /* The header of a section adds up all steps, so a step that is repeated on it shows. */
        uint64_t header;
        assert(pread(history, &header, sizeof header, start) == sizeof header);
        header += step * (rank + 1);
        MPI_Allreduce(&header, &sum, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
        assert(pwrite(history, &header, sizeof header, start) == sizeof header);
        assert(pwrite(history, &sum, sizeof sum, start + step * sizeof sum) == sizeof sum);
        fprintf(log, "%d %lu\n", step, sum);
        if (step % 3 == 0) fflush(log);
    }
    assert(fclose(log) == 0 && close(history) == 0);
    return MPI_Finalize();
}
