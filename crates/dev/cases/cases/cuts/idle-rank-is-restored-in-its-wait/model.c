/* Ranks 2 and 3 have no work, and go directly to the end of the program. The others run until a restore. */
#include "unmodified.h"
#define CELL_COUNT 20000

static double cells[CELL_COUNT], all_cells[4 * CELL_COUNT];

static void free_duplicates(MPI_Comm parent, int count) {
    for (MPI_Comm duplicate; count > 0; count--) {
        MPI_Comm_dup(parent, &duplicate);
        MPI_Comm_free(&duplicate);
    }
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm global, local, intercommunicator;
    int is_idle = rank >= 2, counts[4], offsets[4];
    double maximum;
    for (int index = 0; index < 4; index++) counts[index] = CELL_COUNT, offsets[index] = index * CELL_COUNT;
    MPI_Comm_dup(MPI_COMM_WORLD, &global);
    MPI_Comm_split(global, is_idle, rank, &local);
    if (is_variant("retired")) {
        free_duplicates(global, 1);
        free_duplicates(local, is_idle ? 0 : 40);
    }
    fputs("set up\n", stderr);
    int is_restored = 0;
    for (int step = 0; step < 2500 && !is_idle && !is_restored; step++) {
        is_restored = atoi(getenv("RESPARE_GENERATION")) > 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_restored, 1, MPI_INT, MPI_MAX, local);
        sleep_one_step();
    }
    cells[0] = value = is_idle ? 10 : is_restored;
    if (is_variant("gatherv")) {
        MPI_Gatherv(cells, CELL_COUNT, MPI_DOUBLE, all_cells, counts, offsets, MPI_DOUBLE, 0, global);
        value += all_cells[offsets[3]];
    } else if (is_variant("intercomm")) {
        MPI_Intercomm_create(local, 0, global, is_idle ? 0 : 2, 0, &intercommunicator);
        MPI_Allreduce(&value, &maximum, 1, MPI_DOUBLE, MPI_MAX, intercommunicator);
        value += maximum;
    }
    MPI_Comm_free(&global);
    return finalize_model();
}
