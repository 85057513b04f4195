/* Rank 0 sends a message before the first checkpoint, and an end marker after the restore. Rank 1 counts the messages. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    int is_restored = restore_model(), message = 1, message_count = 0;
    if (rank == 0 && !is_restored) MPI_Send(&message, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    for (checkpoint_model(); !is_restored; step++, checkpoint_model()) advance_model();
    if (rank == 0) MPI_Send(&(int){0}, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
    for (; rank == 1 && message; message_count += message)
        MPI_Recv(&message, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) printf("%d\n", message_count);
    return MPI_Finalize() || respare_finalize();
}
