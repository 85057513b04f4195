/* Gives a communicator a hint before and after the time loop, and prints its hint "vci". */
#include "unmodified.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    MPI_Info hints;
    MPI_Comm communicator;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "mpi_assert_allow_overtaking", "true");
    MPI_Comm_dup_with_info(MPI_COMM_WORLD, hints, &communicator);
    for (int step = 0; step < STEP_COUNT; step++) advance_model();
    MPI_Comm_set_info(communicator, hints);
    MPI_Comm_get_info(communicator, &hints);
    char text[64] = "";
    int is_present;
    MPI_Info_get(hints, "vci", sizeof text - 1, text, &is_present);
    printf("vci=%s\n", text);
    return finalize_model();
}
