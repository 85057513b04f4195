/* Each rank prints the name of its host. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char host_name[256];
    MPI_Init(&argc, &argv);
    if (gethostname(host_name, sizeof host_name)) return 9;
    puts(host_name);
    return MPI_Finalize();
}
