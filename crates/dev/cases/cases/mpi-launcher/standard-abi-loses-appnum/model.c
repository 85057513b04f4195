/* Prints MPI_APPNUM, and the attributes whose keyvals are next to it. */
#include "model.h"

static int get_attribute(int keyval) {
    int *attribute, is_set;
    MPI_Comm_get_attr(MPI_COMM_WORLD, keyval, &attribute, &is_set);
    return is_set ? *attribute : 0;
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    if (rank == 0)
        printf("%d %d %d\n", get_attribute(MPI_APPNUM), get_attribute(MPI_WTIME_IS_GLOBAL),
               get_attribute(MPI_LASTUSEDCODE) >= MPI_ERR_LASTCODE);
    return MPI_Finalize() || respare_finalize();
}
