/* All ranks grow two files by records with MPI-IO, and rank 0 updates their record counts. One is
 * held open by a relative path; the other is opened in each step by a shared output path. */
#include "check.h"

#include <mpi.h>

enum { SLICE_LENGTH = 3000 };

static MPI_File open_file(const char *path) {
    MPI_File file;
    CHECK(MPI_File_open(MPI_COMM_WORLD, path, MPI_MODE_RDWR | MPI_MODE_CREATE, MPI_INFO_NULL, &file) == 0);
    return file;
}

static void add_record(MPI_File file, int step) {
    int rank, rank_count, slice[SLICE_LENGTH], record_count = 0;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
    for (int index = 0; index < SLICE_LENGTH; index++) slice[index] = step * index + rank;
    MPI_Offset offset = sizeof(int) + (step * rank_count + rank) * sizeof slice;
    CHECK(MPI_File_write_at_all(file, offset, slice, SLICE_LENGTH, MPI_INT, MPI_STATUS_IGNORE) == 0);
    if (rank != 0) return;
    if (step > 0) MPI_File_read_at(file, 0, &record_count, 1, MPI_INT, MPI_STATUS_IGNORE);
    CHECK(record_count++ == step);
    MPI_File_write_at(file, 0, &record_count, 1, MPI_INT, MPI_STATUS_IGNORE);
}

int main(void) {
    uint64_t step = 0;
    char path[RESPARE_MAX_PATH];
    MPI_Init(NULL, NULL);
    CHECK(respare_init() >= 0 && respare_restore(&step) >= 0);
    MPI_File held = open_file("held.dat");
    MPI_File_set_size(held, 0);
    for (; step < 100; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        add_record(held, step);
        int mode = RESPARE_OUTPUT_UPDATE | RESPARE_OUTPUT_SHARED;
        CHECK(respare_get_output_path("reopened.dat", mode, path, sizeof path) >= 0);
        MPI_File reopened = open_file(path);
        add_record(reopened, step);
        MPI_File_close(&reopened);
    }
    MPI_File_close(&held);
    CHECK(respare_finalize() >= 0);
    return MPI_Finalize();
}
