/* One NetCDF-4 file per rank. */
#include <netcdf.h>
#include "model.h"
#include "records.h"

#define CHECK(call) check_call((call) == NC_NOERR, #call)
static int file, variable;
static size_t counts[2] = {1};

int is_parallel_library(void) { return 0; }

void create_records(const char *path, MPI_Comm communicator, long word_count, long record_count) {
    int dimensions[2];
    counts[1] = word_count;
    CHECK(nc_create(path, NC_NETCDF4 | NC_CLOBBER, &file));
    CHECK(nc_def_dim(file, "time", record_count ?: NC_UNLIMITED, &dimensions[0]));
    CHECK(nc_def_dim(file, "cell", word_count, &dimensions[1]));
    CHECK(nc_def_var(file, "field", NC_INT64, 2, dimensions, &variable));
    /* The first write fills all of a contiguous variable. */
    CHECK(nc_def_var_chunking(file, variable, record_count ? NC_CONTIGUOUS : NC_CHUNKED, counts));
    CHECK(nc_enddef(file));
}

void open_records(const char *path, MPI_Comm communicator, long word_count) {
    counts[1] = word_count;
    CHECK(nc_open(path, NC_WRITE, &file));
    CHECK(nc_inq_varid(file, "field", &variable));
}

void read_record(long index, int64_t *words) { CHECK(nc_get_vara(file, variable, (size_t[]){index, 0}, counts, words)); }

void write_record(long index, const int64_t *words) { CHECK(nc_put_vara(file, variable, (size_t[]){index, 0}, counts, words)); }

void flush_records(void) { CHECK(nc_sync(file)); }

void close_records(void) { CHECK(nc_close(file)); }
