/* Usage: restart_rotation CYCLE_COUNT ENDING [THROTTLE_FILE].
 * Continues from the cycle that RESTART/pointer names. In
 * each cycle every rank writes RESTART/restart.CYCLE.RANK, rank 0 replaces the pointer and creates
 * RESTART/ready.CYCLE, and the previous cycle's files are removed. ENDING is success, exit, abort,
 * crash, or an absolute path that rank 0 writes after MPI_Finalize. It runs further cycles while
 * THROTTLE_FILE exists. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { FILE_BYTES = 256 << 10, STEP_COUNT = 20 };

static void write_file(const char *path, const void *bytes, size_t length) {
    FILE *file = fopen(path, "w");
    if (!file || fwrite(bytes, 1, length, file) != length || fclose(file)) exit(90);
}

static const char *format_path(const char *format, int cycle, int rank) {
    static char path[64];
    snprintf(path, sizeof path, format, cycle, rank);
    return path;
}

static int read_last_cycle(int rank) {
    static char data[FILE_BYTES];
    int cycle = 0;
    FILE *file = fopen("RESTART/pointer", "r");
    if (!file) return 0;
    if (fscanf(file, "%d", &cycle) != 1 || fclose(file)) exit(91);
    file = fopen(format_path("RESTART/restart.%d.%d", cycle, rank), "r");
    if (!file || fread(data, 1, FILE_BYTES, file) != FILE_BYTES || fclose(file)) exit(92);
    if (data[FILE_BYTES - 1] != (char)cycle) exit(93);
    return cycle;
}

static void run_cycle(int cycle, int rank) {
    static char data[FILE_BYTES];
    for (int step = 0; step < STEP_COUNT; step++) {
        usleep(2000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    memset(data, cycle, FILE_BYTES);
    write_file(format_path("RESTART/restart.%d.%d", cycle, rank), data, FILE_BYTES);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) {
        write_file("RESTART/pointer.new", data, sprintf(data, "%d\n", cycle));
        if (rename("RESTART/pointer.new", "RESTART/pointer")) exit(94);
        write_file(format_path("RESTART/ready.%d", cycle, 0), "", 0);
        if (cycle > 1 && unlink(format_path("RESTART/ready.%d", cycle - 1, 0))) exit(95);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (cycle > 1 && unlink(format_path("RESTART/restart.%d.%d", cycle - 1, rank))) exit(96);
}

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const char *ending = argv[2];
    int first_cycle = read_last_cycle(rank) + 1;
    for (int cycle = first_cycle;; cycle++) {
        int is_due = cycle < first_cycle + atoi(argv[1]) || (argc > 3 && access(argv[3], F_OK) == 0);
        MPI_Bcast(&is_due, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (!is_due) break;
        run_cycle(cycle, rank);
    }
    if (rank == 1) printf("started at cycle %d\n", first_cycle);
    fflush(stdout);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && strcmp(ending, "abort") == 0) MPI_Abort(MPI_COMM_WORLD, 7);
    if (rank == 1 && strcmp(ending, "crash") == 0) raise(SIGSEGV);
    MPI_Finalize();
    if (rank == 0 && ending[0] == '/') write_file(ending, "profile\n", 8);
    return strcmp(ending, "exit") == 0 ? 42 : 0;
}
