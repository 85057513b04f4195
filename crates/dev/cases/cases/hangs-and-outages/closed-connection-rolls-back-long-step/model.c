/* model END_PATH SERVER_ADDRESS: after some short steps, each rank closes a TCP connection to a data server, posts a receive, and computes
   until END_PATH exists. It calls MPI_Test between blocks of that computation, to overlap the communication. */
#include <arpa/inet.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#ifdef USES_REGIONS
#include <respare.h>
#endif

int main(int argc, char **argv) {
    int rank, value, is_complete;
    uint64_t step = 0;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
#ifdef USES_REGIONS
    if (respare_init() < 0 || respare_protect("rank", &rank, sizeof rank) < 0 || respare_restore(&step) < 0) return 9;
#endif
    for (; step < 50; step++) {
#ifdef USES_REGIONS
        if (respare_checkpoint(step) < 0) return 9;
#endif
        usleep(20000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (argc > 2) {
        struct sockaddr_in address = {AF_INET, htons(22000), {inet_addr(argv[2])}};
        int server = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(server, (struct sockaddr *)&address, sizeof address)) return 9;
        for (char byte; read(server, &byte, 1) > 0;) {}
        close(server);
    }
    MPI_Irecv(&value, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD, &request);
    fputs("long step\n", stderr);
    while (access(argv[1], F_OK)) {
        for (volatile int index = 0; index < 1000000; index++) {}
        if (!getenv("OMITS_POLLS")) MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE);
    }
    MPI_Send(&rank, 1, MPI_INT, 1 - rank, 0, MPI_COMM_WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
#ifdef USES_REGIONS
    respare_finalize();
#endif
    return MPI_Finalize();
}
