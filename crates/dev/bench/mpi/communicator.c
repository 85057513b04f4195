/* The operations of `respare-bench communicator` on MPI, for comparison. Prints microseconds. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { SIDE_COUNT = 4, SIZE_COUNT = 5, VALUES_PER_PAGE = 512 };
static const int MESSAGE_SIZES_BYTES[SIZE_COUNT] = {8, 1 << 10, 16 << 10, 256 << 10, 4 << 20};
static const double MIN_BATCH_SECONDS = 0.1;

static int rank, rank_count, neighbors[SIDE_COUNT];
static double *edges[SIDE_COUNT], *halos[SIDE_COUNT];

static void fill_values(double *values, int length, double value) {
    for (int index = 0; index < length; index++) values[index] = value;
}

static void verify_values(const double *values, int length, double expected) {
    int is_correct = values[length - 1] == expected;
    for (int index = 0; index < length; index += VALUES_PER_PAGE)
        is_correct &= values[index] == expected;
    if (!is_correct) MPI_Abort(MPI_COMM_WORLD, 1);
}

static void exchange_halos(int length, double iteration) {
    MPI_Request requests[2 * SIDE_COUNT];
    for (int side = 0; side < SIDE_COUNT; side++) {
        fill_values(edges[side], length, iteration + rank);
        MPI_Irecv(halos[side], length, MPI_DOUBLE, neighbors[side], side ^ 1, MPI_COMM_WORLD,
                  &requests[side]);
    }
    for (int side = 0; side < SIDE_COUNT; side++)
        MPI_Isend(edges[side], length, MPI_DOUBLE, neighbors[side], side, MPI_COMM_WORLD,
                  &requests[SIDE_COUNT + side]);
    MPI_Waitall(2 * SIDE_COUNT, requests, MPI_STATUSES_IGNORE);
    for (int side = 0; side < SIDE_COUNT; side++)
        verify_values(halos[side], length, iteration + neighbors[side]);
}

static void sum_values(int length, double iteration) {
    fill_values(edges[0], length, iteration + rank);
    MPI_Allreduce(MPI_IN_PLACE, edges[0], length, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    verify_values(edges[0], length, rank_count * (iteration + (rank_count - 1) / 2.0));
}

/* Returns the slowest rank's mean time of `operation`. */
static double time_operation(void (*operation)(int, double), int length) {
    operation(length, 0);
    for (int iteration_count = 4;; iteration_count *= 2) {
        MPI_Barrier(MPI_COMM_WORLD);
        double start = MPI_Wtime();
        for (int iteration = 0; iteration < iteration_count; iteration++)
            operation(length, iteration);
        double seconds = MPI_Wtime() - start;
        MPI_Allreduce(MPI_IN_PLACE, &seconds, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        if (seconds >= MIN_BATCH_SECONDS) return seconds / iteration_count;
    }
}

static void measure_sizes(const char *label, void (*operation)(int, double)) {
    for (int index = 0; index < SIZE_COUNT; index++) {
        int bytes = MESSAGE_SIZES_BYTES[index];
        double seconds = time_operation(operation, bytes / (int)sizeof(double));
        if (rank == 0) printf("%s %d B\t%.2f\n", label, bytes, seconds * 1e6);
    }
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    int width = 1;
    for (int divisor = 1; divisor * divisor <= rank_count; divisor++)
        if (rank_count % divisor == 0) width = divisor;
    int column = rank % width, row_start = rank - column;
    neighbors[0] = row_start + (column + 1) % width;
    neighbors[1] = row_start + (column + width - 1) % width;
    neighbors[2] = (rank + width) % rank_count;
    neighbors[3] = (rank + rank_count - width) % rank_count;
    for (int side = 0; side < SIDE_COUNT; side++) {
        edges[side] = malloc(MESSAGE_SIZES_BYTES[SIZE_COUNT - 1]);
        halos[side] = malloc(MESSAGE_SIZES_BYTES[SIZE_COUNT - 1]);
        if (!edges[side] || !halos[side]) MPI_Abort(MPI_COMM_WORLD, 1);
    }
    measure_sizes("halo exchange, 4 x", exchange_halos);
    measure_sizes("allreduce,", sum_values);
    return MPI_Finalize();
}
