/* In each step rank 1 sends a long message to rank 2, which appends the number of wrong bytes to the file "log". If
   the file argv[2] exists in RESET_STEP, rank 2 resets their TCP connections between the header and the data.
   With the variant "checked", it exits with status 1 after a wrong message. */
#include "unmodified.h"
#include <linux/tcp.h>
#include <netinet/in.h>
#include <respare.h>
#include <sys/socket.h>

enum { MESSAGE_SIZE = 4 << 20, RESET_STEP = 10, LAST_STEP = 15, MAX_DESCRIPTOR_COUNT = 4096 };
static char message[MESSAGE_SIZE];

static void reset_connections(void) {
    for (int descriptor = 0; descriptor < MAX_DESCRIPTOR_COUNT; descriptor++) {
        struct tcp_info information;
        socklen_t size = sizeof information;
        if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &information, &size)) continue;
        if (information.tcpi_bytes_received + information.tcpi_bytes_acked < MESSAGE_SIZE) continue;
        REQUIRE(!connect(descriptor, &(struct sockaddr){AF_UNSPEC}, sizeof(struct sockaddr)));
        fprintf(stderr, "reset descriptor %d\n", descriptor);
    }
}

static void receive_message(int step, const char *trigger_path) {
    MPI_Request request;
    MPI_Status status;
    MPI_Probe(1, 0, MPI_COMM_WORLD, &status);
    if (step == RESET_STEP && !access(trigger_path, F_OK)) reset_connections();
    MPI_Irecv(message, MESSAGE_SIZE, MPI_BYTE, 1, 0, MPI_COMM_WORLD, &request);
    MPI_Waitall(1, &request, &status);
    int wrong_count = 0;
    for (int index = 0; index < MESSAGE_SIZE; index++) wrong_count += message[index] != step;
    if (wrong_count) fprintf(stderr, "wrong_count=%d\n", wrong_count);
    FILE *file = fopen("log", "a");
    fprintf(file, "%d\n", wrong_count);
    fclose(file);
    REQUIRE(!wrong_count || !is_variant("checked"));
}

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    uint64_t step = 0;
    MPI_Request send_request = MPI_REQUEST_NULL;
#ifdef USES_REGIONS
    REQUIRE(respare_init() >= 0 && respare_protect("value", &value, sizeof value) >= 0);
    REQUIRE(respare_restore(&step) >= 0 && respare_checkpoint(step) >= 0);
#endif
    while (++step <= LAST_STEP) {
        MPI_Wait(&send_request, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) MPI_Isend(memset(message, step, MESSAGE_SIZE), MESSAGE_SIZE, MPI_BYTE, 2, 0, MPI_COMM_WORLD, &send_request);
        if (rank == 2) receive_message(step, argv[2]);
        /* The sender polls until rank 0 passes on the receiver's confirmation. */
        if (rank < 2) MPI_Recv(NULL, 0, MPI_BYTE, rank ? 0 : 2, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank != 1) MPI_Ssend(NULL, 0, MPI_BYTE, rank ? 0 : 1, 1, MPI_COMM_WORLD);
        usleep(100000);
#ifdef USES_REGIONS
        REQUIRE(respare_checkpoint(step) >= 0);
#endif
    }
    MPI_Wait(&send_request, MPI_STATUS_IGNORE);
    MPI_Finalize();
#ifdef USES_REGIONS
    REQUIRE(respare_finalize() >= 0);
#endif
    return 0;
}
