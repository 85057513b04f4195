#include <mpi.h>

int message_value;

__attribute__((constructor)) static void set_message_value(void) { message_value = 1; }

int send_message(void) { return MPI_Send(&message_value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD); }
