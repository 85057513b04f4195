/* The lattice of examples/c, which reports the times of each step on stderr. Link it with
 * -Wl,--wrap=MPI_Sendrecv,--wrap=MPI_Allreduce: a step computes between those two calls. */
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <time.h>

#include "lattice.h"

__typeof__(MPI_Sendrecv) __real_MPI_Sendrecv;
__typeof__(MPI_Allreduce) __real_MPI_Allreduce;

static double compute_start, compute_end, cpu_start, cpu_end;

static double read_clock(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

int __wrap_MPI_Sendrecv(const void *send_buffer, int send_count, MPI_Datatype send_type,
                        int destination, int send_tag, void *receive_buffer, int receive_count,
                        MPI_Datatype receive_type, int source, int receive_tag,
                        MPI_Comm communicator, MPI_Status *status) {
    int result = __real_MPI_Sendrecv(send_buffer, send_count, send_type, destination, send_tag,
                                     receive_buffer, receive_count, receive_type, source,
                                     receive_tag, communicator, status);
    compute_start = read_clock(CLOCK_REALTIME);
    cpu_start = read_clock(CLOCK_THREAD_CPUTIME_ID);
    return result;
}

int __wrap_MPI_Allreduce(const void *send_buffer, void *receive_buffer, int count,
                         MPI_Datatype type, MPI_Op operation, MPI_Comm communicator) {
    cpu_end = read_clock(CLOCK_THREAD_CPUTIME_ID);
    compute_end = read_clock(CLOCK_REALTIME);
    return __real_MPI_Allreduce(send_buffer, receive_buffer, count, type, operation, communicator);
}

int main(int argc, char **argv) {
    Lattice lattice = create_lattice(argc, argv);
    set_initial_state(&lattice);
    for (uint64_t step = 0; step < lattice.step_count; step++) {
        advance_lattice(&lattice);
        fprintf(stderr, "step %d %" PRIu64 " %.4f %.4f %.4f\n", lattice.rank, step, compute_start,
                compute_end, cpu_end - cpu_start);
    }
    finish_lattice(&lattice);
    return 0;
}
