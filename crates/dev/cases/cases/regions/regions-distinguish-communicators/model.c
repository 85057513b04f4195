#include "model.h"

static MPI_Comm early, late;
static MPI_Win window;

static void complete_operations(void) {
    MPI_Request requests[4];
    double maximum, copy = value, received;
    int peer = 1 - rank;
    MPI_Iallreduce(&value, &maximum, 1, MPI_DOUBLE, MPI_MAX, early, &requests[0]);
    MPI_Ibcast(&copy, 1, MPI_DOUBLE, 0, late, &requests[1]);
    MPI_Ibarrier(MPI_COMM_SELF, &requests[2]);
    MPI_Irecv(&received, 1, MPI_DOUBLE, MPI_ANY_SOURCE, MPI_ANY_TAG, late, &requests[3]);
    MPI_Send(&value, 1, MPI_DOUBLE, peer, step, late);
    MPI_Status statuses[4];
    MPI_Waitall(4, requests, statuses);
    MPI_Win_fence(0, window);
    MPI_Put(&value, 1, MPI_DOUBLE, peer, 0, 1, MPI_DOUBLE, window);
    MPI_Win_fence(MPI_MODE_NOSUCCEED, window);
    MPI_Win_lock(MPI_LOCK_SHARED, peer, 0, window);
    MPI_Get(&received, 1, MPI_DOUBLE, peer, 0, 1, MPI_DOUBLE, window);
    MPI_Rget_accumulate(NULL, 0, MPI_DOUBLE, &copy, 1, MPI_DOUBLE, peer, 0, 1, MPI_DOUBLE, MPI_NO_OP, window, requests);
    MPI_Wait(requests, MPI_STATUS_IGNORE);
    MPI_Win_unlock(peer, window);
    REQUIRE(received == value && copy == value);
}

static void send_message(MPI_Comm communicator) {
    if (rank == 0) MPI_Send(NULL, 0, MPI_BYTE, 1, 0, communicator);
}

static void receive_message(MPI_Comm communicator) {
    if (rank == 1) MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, communicator, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    double *memory;
    initialize_model(argc, argv);
    MPI_Comm_dup(MPI_COMM_WORLD, &early);
    MPI_Comm_split(MPI_COMM_WORLD, 0, rank, &late);
    MPI_Win_allocate(16, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    for (restore_model(); step < STEP_COUNT; step++) {
        int is_crossing = is_variant("crossing") && step > 4;
        if (is_crossing) send_message(late), receive_message(early);
        checkpoint_model();
        if (is_crossing) send_message(early), receive_message(late);
        if (is_variant("complete")) complete_operations();
        advance_model();
    }
    MPI_Win_free(&window);
    return finalize_model();
}
