/* In each step, two ranks receive two numbers into a buffer for one, with another completion call, and handle the error. */
#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
    int length = getenv("CONTROL") ? 1 : 2, peer = 1 - rank;
    for (restore_model(); step < 60; step++) {
        checkpoint_model();
        double message[2] = {value, value}, halos[2];
        int status, index, indexes[2];
        MPI_Request sends[2], receives[2];
        MPI_Isend(message, length, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, &sends[0]);
        MPI_Isend(message, 1, MPI_DOUBLE, peer, 1, MPI_COMM_WORLD, &sends[1]);
        MPI_Irecv(&halos[1], 1, MPI_DOUBLE, peer, 1, MPI_COMM_WORLD, &receives[1]);
        receives[0] = MPI_REQUEST_NULL;
        if (step % 5) MPI_Irecv(halos, 1, MPI_DOUBLE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &receives[0]);
        switch (step % 5) {
        case 0: status = MPI_Recv(halos, 1, MPI_DOUBLE, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); break;
        case 1: status = MPI_Wait(receives, MPI_STATUS_IGNORE); break;
        case 2: status = MPI_Waitany(1, receives, &index, MPI_STATUS_IGNORE); break;
        case 3: status = MPI_Waitsome(1, receives, &index, indexes, (MPI_Status[1]){0}); break;
        default:
            /* Open MPI 4's MPI_Waitall can hang on a truncated receive, also under mpiexec. */
            do status = MPI_Testall(2, receives, &index, (MPI_Status[2]){0});
            while (status == MPI_SUCCESS && !index);
        }
        REQUIRE((status != MPI_SUCCESS) == (length == 2));
        REQUIRE(MPI_Wait(&receives[1], MPI_STATUS_IGNORE) == MPI_SUCCESS);
        for (index = 0; index < 2; index++) MPI_Wait(&sends[index], MPI_STATUS_IGNORE);
        advance_model();
    }
    return finalize_model();
}
