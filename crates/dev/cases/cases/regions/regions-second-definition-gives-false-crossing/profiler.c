#include <mpi.h>

int MPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) { return PMPI_Waitall(count, requests, statuses); }
