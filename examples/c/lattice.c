#define _POSIX_C_SOURCE 200809L
#include "lattice.h"

#include <ctype.h>
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static double start_seconds, mpi_init_seconds;

static double read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + 1e-9 * now.tv_nsec;
}

static void abort_with_message(const char *message) {
    fprintf(stderr, "%s\n", message);
    MPI_Abort(MPI_COMM_WORLD, 2);
}

/* Parses a number with an optional suffix KiB, MiB or GiB. */
static uint64_t parse_quantity(const char *text) {
    static const char *suffixes[] = {"", "KiB", "MiB", "GiB"};
    char *suffix;
    uint64_t value = strtoull(text, &suffix, 10);
    for (int index = 0; index < 4 && isdigit((unsigned char)text[0]); index++)
        if (strcmp(suffix, suffixes[index]) == 0) return value << (10 * index);
    abort_with_message("expected a number such as 500 or 16MiB");
    return 0;
}

Lattice create_lattice(int argc, char **argv) {
    Lattice lattice = {.step_count = 1000, .cell_count = (1 << 20) / sizeof(double)};
    start_seconds = read_clock();
    MPI_Init(&argc, &argv);
    mpi_init_seconds = read_clock() - start_seconds;
    MPI_Comm_rank(MPI_COMM_WORLD, &lattice.rank);
    MPI_Comm_size(MPI_COMM_WORLD, &lattice.rank_count);
    for (int index = 1; index < argc; index += 2) {
        if (index + 1 < argc && strcmp(argv[index], "--steps") == 0)
            lattice.step_count = parse_quantity(argv[index + 1]);
        else if (index + 1 < argc && strcmp(argv[index], "--state-size") == 0)
            lattice.cell_count = parse_quantity(argv[index + 1]) / sizeof(double);
        else if (index + 1 < argc && strcmp(argv[index], "--constant-size") == 0)
            lattice.constant_count = parse_quantity(argv[index + 1]) / sizeof(uint64_t);
        else if (index + 1 < argc && strcmp(argv[index], "--initialization-seconds") == 0)
            nanosleep(&(struct timespec){.tv_sec = parse_quantity(argv[index + 1])}, NULL);
        else
            abort_with_message("options: --state-size SIZE and --constant-size SIZE (per rank), "
                               "--steps N, --initialization-seconds N");
    }
    if (lattice.cell_count == 0) abort_with_message("--state-size must be at least 8");
    lattice.cells = malloc(lattice.cell_count * sizeof(double));
    if (!lattice.cells) abort_with_message("cannot allocate --state-size bytes");
    lattice.constants = calloc(lattice.constant_count + 1, sizeof(uint64_t));
    if (!lattice.constants) abort_with_message("cannot allocate --constant-size bytes");
    for (size_t index = 0; index < lattice.constant_count; index++)
        lattice.constants[index] = (lattice.rank * lattice.constant_count + index) * 0x9e3779b97f4a7c15;
    return lattice;
}

void set_initial_state(Lattice *lattice) {
    for (size_t index = 0; index < lattice->cell_count; index++) {
        uint64_t global_index = lattice->rank * lattice->cell_count + index;
        lattice->cells[index] = 0.1 + 0.8 * (global_index * 48271 % 2147483647) / 2147483647;
    }
    lattice->global_maximum = 0.9;
}

void print_initialization_time(const Lattice *lattice) {
    if (lattice->rank == 0)
        fprintf(stderr, "mpi_init_seconds %.3f initialization_seconds %.3f\n", mpi_init_seconds,
                read_clock() - start_seconds);
}

void advance_lattice(Lattice *lattice) {
    double *cells = lattice->cells, left, right, maximum = 0;
    size_t count = lattice->cell_count;
    int previous = (lattice->rank + lattice->rank_count - 1) % lattice->rank_count;
    int next = (lattice->rank + 1) % lattice->rank_count;
    MPI_Sendrecv(&cells[count - 1], 1, MPI_DOUBLE, next, 0, &left, 1, MPI_DOUBLE, previous, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&cells[0], 1, MPI_DOUBLE, previous, 1, &right, 1, MPI_DOUBLE, next, 1,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    double growth_rate = 3.9 + 0.09 * lattice->global_maximum;
    for (size_t index = 0; index < count; index++) {
        double neighbors = left + (index + 1 < count ? cells[index + 1] : right);
        double mixed = 0.9 * cells[index] + 0.05 * neighbors;
        left = cells[index];
        cells[index] = growth_rate * mixed * (1 - mixed);
        if (cells[index] > maximum) maximum = cells[index];
    }
    MPI_Allreduce(&maximum, &lattice->global_maximum, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
}

void finish_lattice(Lattice *lattice) {
    uint64_t local_digest = lattice->rank, digest, bits;
    for (size_t index = 0; index < lattice->cell_count; index++) {
        memcpy(&bits, &lattice->cells[index], sizeof bits);
        local_digest = (local_digest << 7 | local_digest >> 57) ^ bits;
    }
    for (size_t index = 0; index < lattice->constant_count; index++)
        local_digest = (local_digest << 7 | local_digest >> 57) ^ lattice->constants[index];
    MPI_Reduce(&local_digest, &digest, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (lattice->rank == 0) printf("digest %016" PRIx64 "\n", digest);
    free(lattice->cells);
    free(lattice->constants);
    MPI_Finalize();
}
