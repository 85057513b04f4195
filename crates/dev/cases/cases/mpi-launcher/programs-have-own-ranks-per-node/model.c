/* After its steps, each rank prints its argument, its MPI_APPNUM, and its position on its node. */
#include "unmodified.h"

int main(int argc, char **argv) {
    int local_rank, local_count, *application_index, is_set;
    MPI_Comm node;
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    for (int step = 0; step < 10; step++) advance_model();
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_rank(node, &local_rank);
    MPI_Comm_size(node, &local_count);
    MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, &application_index, &is_set);
    printf("%s:%d:%d/%d\n", variant, is_set ? *application_index : -1, local_rank, local_count);
    return MPI_Finalize();
}
