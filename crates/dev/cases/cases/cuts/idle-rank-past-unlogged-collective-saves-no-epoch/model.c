/* Rank 1 passes a short collective and waits. Rank 0 computes until the job is interrupted. */
#include "unmodified.h"

static void add_values(void *input, void *output, int *count, MPI_Datatype *type) { *(double *)output += *(double *)input; }

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Comm communicator = MPI_COMM_WORLD;
    MPI_Datatype datatype = MPI_DOUBLE;
    MPI_Op operation = MPI_SUM;
    double results[2];
    if (is_variant("other_communicator")) MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    if (is_variant("derived_datatype")) MPI_Type_contiguous(1, MPI_DOUBLE, &datatype), MPI_Type_commit(&datatype);
    if (is_variant("user_operation")) MPI_Op_create(add_values, 1, &operation);
    for (int step = 0; rank == 0 && step < 10000; step++) MPI_Barrier(MPI_COMM_SELF), sleep_one_step();
    MPI_Gather(&value, 1, datatype, results, 1, datatype, 0, MPI_COMM_WORLD);
    MPI_Reduce(&value, results, 1, MPI_DOUBLE, operation, 0, MPI_COMM_WORLD);
    if (rank == 1) fputs("passed the collective\n", stderr);
    if (is_variant("receive")) MPI_Sendrecv_replace(&value, 1, MPI_DOUBLE, 1 - rank, 0, 1 - rank, 0, communicator, MPI_STATUS_IGNORE);
    MPI_Barrier(communicator);
    return finalize_model();
}
