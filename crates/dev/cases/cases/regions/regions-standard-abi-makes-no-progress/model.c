/* Before each checkpoint call, rank 0 sends a message that is too large for a socket's buffer. */
#include "model.h"

#define MESSAGE_BYTES (16 << 20)

static char message[MESSAGE_BYTES], send_buffer[4 * MESSAGE_BYTES];

int main(void) {
    initialize_model(0, NULL);
    MPI_Buffer_attach(send_buffer, sizeof send_buffer);
    for (restore_model(); step < 20; step++) {
        if (rank == 0) MPI_Bsend(message, MESSAGE_BYTES, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
        else MPI_Recv(message, MESSAGE_BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        checkpoint_model();
        advance_model();
    }
    return MPI_Finalize() || respare_finalize();
}
