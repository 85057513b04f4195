/* Registers its functions from a constructor, like the plugins of C++ frameworks. No dlsym call finds them. */
#include <mpi.h>

extern void (*send_message)(int), (*receive_message)(int *);

static void send_value(int value) { MPI_Send(&value, 1, MPI_INT, 1, 0, MPI_COMM_WORLD); }
static void receive_value(int *value) { MPI_Recv(value, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE); }

__attribute__((constructor)) static void register_plugin(void) { send_message = send_value, receive_message = receive_value; }
