#include <dlfcn.h>
#include <mpi.h>

#ifdef STORES_ADDRESS
static __typeof__(MPI_Waitall) *wait_all;

/* It runs before librespare is loaded. */
__attribute__((constructor)) static void find_next_function(void) { wait_all = dlsym(RTLD_NEXT, "MPI_Waitall"); }
#endif

int MPI_Waitall(int count, MPI_Request requests[], MPI_Status statuses[]) {
#ifdef USES_DLSYM
    int (*wait_all)(int, MPI_Request *, MPI_Status *) = dlsym(RTLD_NEXT, "MPI_Waitall");
    return wait_all(count, requests, statuses);
#elif defined(STORES_ADDRESS)
    return wait_all(count, requests, statuses);
#else
    return PMPI_Waitall(count, requests, statuses);
#endif
}
