/* Writes the sizes of each rank's groups before and after a restore. */
#include "gate.h"

static int rank;

static int get_group_size(int split_type) {
    MPI_Comm group;
    int size;
    MPI_Comm_split_type(MPI_COMM_WORLD, split_type, 0, MPI_INFO_NULL, &group);
    MPI_Comm_size(group, &size);
    MPI_Comm_free(&group);
    return size;
}

static void write_group_sizes(const char *name) {
    int sizes[] = {get_group_size(getenv("CONTROL") ? MPI_COMM_TYPE_SHARED : OMPI_COMM_TYPE_SOCKET),
                   get_group_size(OMPI_COMM_TYPE_CORE)};
    char path[32];
    snprintf(path, sizeof path, "%s-%d", name, rank);
    FILE *file = fopen(path, "w");
    if (!file || fprintf(file, "%d %d", sizes[0], sizes[1]) < 0 || fclose(file)) exit(1);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    write_group_sizes("groups-first");
    for (int is_closed = 1; is_closed; usleep(10000)) {
        is_closed = is_gate_closed(1);
        MPI_Allreduce(MPI_IN_PLACE, &is_closed, 1, MPI_INT, MPI_LOR, MPI_COMM_WORLD);
    }
    write_group_sizes("groups-restored");
    return MPI_Finalize();
}
