/* One CDF-5 file of all ranks, with collective calls. */
#include <pnetcdf.h>
#include "model.h"
#include "records.h"

#define CHECK(call) check_call((call) == NC_NOERR, #call)
static int file, variable;
static MPI_Offset first_cell, counts[2] = {1};

int is_parallel_library(void) { return 1; }

static void select_cells(MPI_Comm communicator, long word_count) {
    counts[1] = word_count;
    first_cell = get_rank(communicator) * word_count;
}

void create_records(const char *path, MPI_Comm communicator, long word_count, long record_count) {
    int dimensions[2];
    select_cells(communicator, word_count);
    CHECK(ncmpi_create(communicator, path, NC_64BIT_DATA | NC_CLOBBER, MPI_INFO_NULL, &file));
    CHECK(ncmpi_def_dim(file, "time", record_count ?: NC_UNLIMITED, &dimensions[0]));
    CHECK(ncmpi_def_dim(file, "cell", get_rank_count(communicator) * word_count, &dimensions[1]));
    CHECK(ncmpi_def_var(file, "field", NC_INT64, 2, dimensions, &variable));
    CHECK(ncmpi_def_var_fill(file, variable, !record_count, NULL));
    CHECK(ncmpi_enddef(file));
}

void open_records(const char *path, MPI_Comm communicator, long word_count) {
    select_cells(communicator, word_count);
    CHECK(ncmpi_open(communicator, path, NC_WRITE, MPI_INFO_NULL, &file));
    CHECK(ncmpi_inq_varid(file, "field", &variable));
}

void read_record(long index, int64_t *words) {
    CHECK(ncmpi_get_vara_longlong_all(file, variable, (MPI_Offset[]){index, first_cell}, counts, (long long *)words));
}

void write_record(long index, const int64_t *words) {
    CHECK(ncmpi_put_vara_longlong_all(file, variable, (MPI_Offset[]){index, first_cell}, counts, (const long long *)words));
}

void flush_records(void) { CHECK(ncmpi_sync(file)); }

void close_records(void) { CHECK(ncmpi_close(file)); }
