/* Each rank reads an optional parameter from stdin. With USES_BROADCAST, only rank 0 does. */
#include <mpi.h>
#include <stdio.h>

#define DEFAULT_VISCOSITY 100

static int read_viscosity(void) {
    int viscosity;
    return scanf("%d", &viscosity) == 1 ? viscosity : DEFAULT_VISCOSITY;
}

int main(int argc, char **argv) {
    int rank, rank_count, viscosity_sum;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
#ifdef USES_BROADCAST
    int viscosity = rank == 0 ? read_viscosity() : 0;
    MPI_Bcast(&viscosity, 1, MPI_INT, 0, MPI_COMM_WORLD);
#else
    int viscosity = read_viscosity();
#endif
    MPI_Allreduce(&viscosity, &viscosity_sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("rank_count=%d viscosity_sum=%d\n", rank_count, viscosity_sum);
    MPI_Finalize();
    return 0;
}
