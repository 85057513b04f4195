#include <mpi.h>

int send_message(const void *buffer, int count, MPI_Datatype datatype, int peer, int tag, MPI_Comm communicator) {
    return MPI_Send(buffer, count, datatype, peer, tag, communicator);
}
