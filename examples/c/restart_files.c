/* An MPI program that keeps its own restart files, which respare redirects to memory. It writes its
 * log by relative path, as it would without respare. */
#include <inttypes.h>
#include <respare.h>
#include <stdio.h>

#include "lattice.h"

/* The program can restart at multiples of this step count. */
#define RESTART_PERIOD 5

static int check_status(int status) {
    if (status < 0) respare_abort(1, respare_get_error_message());
    return status;
}

static FILE *open_restart_file(const char *directory, const char *mode) {
    char path[RESPARE_MAX_PATH + 16];
    snprintf(path, sizeof path, "%s/restart.bin", directory);
    return fopen(path, mode);
}

/* Returns whether the file is complete. */
static int write_restart_file(const Lattice *lattice, const char *directory) {
    FILE *file = open_restart_file(directory, "wb");
    if (!file) return 0;
    size_t count = fwrite(&lattice->global_maximum, sizeof(double), 1, file);
    count += fwrite(lattice->cells, sizeof(double), lattice->cell_count, file);
    return fclose(file) == 0 && count == lattice->cell_count + 1;
}

static void read_restart_file(Lattice *lattice, const char *directory) {
    FILE *file = open_restart_file(directory, "rb");
    if (!file || fread(&lattice->global_maximum, sizeof(double), 1, file) != 1 ||
        fread(lattice->cells, sizeof(double), lattice->cell_count, file) != lattice->cell_count)
        respare_abort(1, "cannot read the restart file");
    fclose(file);
}

/* A snapshot of regions requires that no file is open at a checkpoint call. */
static void append_to_log(uint64_t step, double maximum) {
    FILE *log = fopen("log.txt", "a");
    if (!log || fprintf(log, "%" PRIu64 " %.17g\n", step, maximum) < 0 || fclose(log) != 0)
        respare_abort(1, "cannot write log.txt");
}

int main(int argc, char **argv) {
    char directory[RESPARE_MAX_PATH];
    uint64_t step = 0;
    check_status(respare_init());
    check_status(respare_get_restored_step(&step));

    Lattice lattice = create_lattice(argc, argv);
    if (check_status(respare_get_restart_read_directory(directory, sizeof directory)))
        read_restart_file(&lattice, directory);
    else
        set_initial_state(&lattice);
    print_initialization_time(&lattice);

    for (; step < lattice.step_count; step++) {
        if (step % RESTART_PERIOD == 0 && check_status(respare_begin_checkpoint(step))) {
            check_status(respare_get_restart_write_directory(directory, sizeof directory));
            check_status(respare_complete_checkpoint(write_restart_file(&lattice, directory)));
        }
        advance_lattice(&lattice);
        if (lattice.rank == 0) append_to_log(step, lattice.global_maximum);
    }

    finish_lattice(&lattice);
    return check_status(respare_finalize());
}
