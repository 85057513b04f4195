/* Each macro selects one shared object. */
#if defined(STUB)
int MPI_Allreduce(int *input, int *output) { return *output = *input, 0; }
#elif defined(SERIAL_PLUGIN)
int MPI_Allreduce(int *input, int *output, int count, long datatype, long operation, long communicator);
int compute_sum(void) {
    int value = 3, sum;
    return MPI_Allreduce(&value, &sum, 1, 4, 1, 91), sum;
}
#else
#include <mpi.h>
#if defined(PROFILER)
int MPI_Allreduce(const void *input, void *output, int count, MPI_Datatype datatype, MPI_Op operation, MPI_Comm communicator) {
    int code = PMPI_Allreduce(input, output, count, datatype, operation, communicator);
    return *(int *)output += 1000, code;
}
#elif defined(SOLVER)
int reduce_value(int value) {
    int sum;
    return MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD), sum;
}
#else
int reduce_value(int value);
int compute_sum(void) {
    MPI_Init(0, 0);
    int sum = reduce_value(3);
    return MPI_Finalize(), sum;
}
#endif
#endif
