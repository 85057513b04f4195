/* Each rank sends SENT_COUNT particles, and receives one element that has room for more. */
#define STEP_COUNT 100
#include "unmodified.h"
#include <stddef.h>
enum { SENT_COUNT = 2000, CAPACITY = 2500 };

struct particle { double position[3]; int id; char kind; };
static struct particle outgoing[SENT_COUNT], incoming[CAPACITY];

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    int lengths[] = {3, 1, 1};
    MPI_Aint address, offsets[] = {0, offsetof(struct particle, id), offsetof(struct particle, kind)};
    MPI_Datatype field_types[] = {MPI_DOUBLE, MPI_INT, MPI_CHAR}, particle_type, array_type;
    MPI_Type_create_struct(3, lengths, offsets, field_types, &particle_type);
    MPI_Type_commit(&particle_type);
    MPI_Get_address(incoming, &address);
    MPI_Type_create_hindexed_block(1, CAPACITY, &address, particle_type, &array_type);
    MPI_Type_commit(&array_type);
    for (int step = 0; step < STEP_COUNT; step++) {
        MPI_Request request;
        for (int index = 0; index < SENT_COUNT; index++) outgoing[index].id = step + index;
        for (int index = 0; index < CAPACITY; index++) incoming[index].id = -1;
        MPI_Isend(outgoing, SENT_COUNT, particle_type, 1 - rank, 0, MPI_COMM_WORLD, &request);
        advance_model();
        MPI_Recv(MPI_BOTTOM, 1, array_type, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        for (int index = 0; index < CAPACITY; index++) REQUIRE(incoming[index].id == (index < SENT_COUNT ? step + index : -1));
    }
    return finalize_model();
}
