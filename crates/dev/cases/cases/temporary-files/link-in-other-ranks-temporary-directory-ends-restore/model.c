/* Usage: model DIRECTORY link|fifo|file. Rank 0 creates many directories, and rank 1 one entry in the last of them. */
#include <string.h>
#include <sys/stat.h>

#include "gate.h"

enum { DIRECTORY_COUNT = 2000 };

int main(int argc, char **argv) {
    int rank, result = 0;
    char path[4096];
    struct stat status;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int index = 0; index < DIRECTORY_COUNT; index++) {
        snprintf(path, sizeof path, "%s/%04d", argv[1], index);
        if (rank == 0) result |= mkdir(path, 0755);
    }
    strcat(path, "/entry");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && !strcmp(argv[2], "link")) result |= symlink("/etc/passwd", path);
    if (rank == 1 && !strcmp(argv[2], "fifo")) result |= mkfifo(path, 0600);
    if (rank == 1 && !strcmp(argv[2], "file")) result |= fclose(fopen(path, "w"));
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("created"), fflush(stdout);
    wait_at_gate(1);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("result=%d\n", result | lstat(path, &status));
    return MPI_Finalize();
}
