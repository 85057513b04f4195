#include "model.h"

enum { KIND_COUNT = 3 };
static const char *const kinds[KIND_COUNT] = {"idup", "group", "inter"};
static MPI_Comm communicators[KIND_COUNT][2];

/* Rank 0 sends on the communicator `send_index` of `kind`, and rank 1 receives on `receive_index`. */
static void pass_message(int kind, int send_index, int receive_index) {
    if (rank == 0) MPI_Send(NULL, 0, MPI_BYTE, kind == 2 ? 0 : 1, 0, communicators[kind][send_index]);
    else MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, communicators[kind][receive_index], MPI_STATUS_IGNORE);
}

static void pass_messages(int index) {
    for (int kind = 0; kind < KIND_COUNT; kind++)
        pass_message(kind, index, is_variant(kinds[kind]) && step > 4 ? !index : index);
}

int main(int argc, char **argv) {
    MPI_Group world, peer;
    MPI_Request request;
    MPI_Comm null_communicator;
    MPI_Win window;
    double *memory;
    initialize_model(argc, argv);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    MPI_Group_excl(world, 1, &rank, &peer);
    if (rank == 0) MPI_Comm_create_group(MPI_COMM_WORLD, MPI_GROUP_EMPTY, 0, &null_communicator);
    for (int index = 0; index < 2; index++) {
        MPI_Comm_idup(MPI_COMM_WORLD, &communicators[0][index], &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        MPI_Comm_create_group(MPI_COMM_WORLD, world, 0, &communicators[1][index]);
        MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, 1 - rank, 7, &communicators[2][index]);
    }
    MPI_Win_allocate(16, 1, MPI_INFO_NULL, MPI_COMM_WORLD, &memory, &window);
    /* An exposure epoch that no origin has used yet may stay open. */
    MPI_Win_post(peer, 0, window);
    for (restore_model(); step < (is_variant("complete") ? 80 : STEP_COUNT); step++) {
        pass_messages(0);
        if (!is_variant("epoch")) checkpoint_model();
        MPI_Win_start(peer, 0, window);
        MPI_Put(&value, 1, MPI_DOUBLE, 1 - rank, 0, 1, MPI_DOUBLE, window);
        MPI_Win_complete(window);
        if (is_variant("epoch")) checkpoint_model();
        pass_messages(1);
        MPI_Win_wait(window);
        MPI_Win_post(peer, 0, window);
        advance_model();
    }
    MPI_Win_start(peer, 0, window);
    MPI_Win_complete(window);
    MPI_Win_wait(window);
    MPI_Win_free(&window);
    return finalize_model();
}
