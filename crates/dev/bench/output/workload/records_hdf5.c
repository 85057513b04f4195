/* One parallel HDF5 file of all ranks, with collective transfers. */
#include <hdf5.h>
#include "model.h"
#include "records.h"

#define CHECK(call) check_call((call) >= 0, #call)
static hid_t file, dataset;
static hsize_t first_cell, counts[2] = {1};

int is_parallel_library(void) { return 1; }

static void open_file(const char *path, MPI_Comm communicator, long word_count, int is_new) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS);
    counts[1] = word_count;
    first_cell = get_rank(communicator) * word_count;
    CHECK(H5Pset_fapl_mpio(access, communicator, MPI_INFO_NULL));
    CHECK(file = is_new ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, access) : H5Fopen(path, H5F_ACC_RDWR, access));
    H5Pclose(access);
}

void create_records(const char *path, MPI_Comm communicator, long word_count, long record_count) {
    open_file(path, communicator, word_count, 1);
    hsize_t cell_count = get_rank_count(communicator) * word_count;
    hid_t space = H5Screate_simple(2, (hsize_t[]){record_count, cell_count}, (hsize_t[]){record_count ?: H5S_UNLIMITED, cell_count});
    hid_t creation = H5Pcreate(H5P_DATASET_CREATE);
    CHECK(H5Pset_obj_track_times(creation, 0));
    CHECK(record_count ? H5Pset_fill_value(creation, H5T_NATIVE_INT64, &(int64_t){-1}) : H5Pset_chunk(creation, 2, counts));
    CHECK(H5Pset_fill_time(creation, record_count ? H5D_FILL_TIME_ALLOC : H5D_FILL_TIME_NEVER));
    CHECK(dataset = H5Dcreate(file, "field", H5T_NATIVE_INT64, space, H5P_DEFAULT, creation, H5P_DEFAULT));
    H5Pclose(creation), H5Sclose(space);
}

void open_records(const char *path, MPI_Comm communicator, long word_count) {
    open_file(path, communicator, word_count, 0);
    CHECK(dataset = H5Dopen(file, "field", H5P_DEFAULT));
}

static void transfer_record(hsize_t index, int64_t *words, int is_write) {
    hsize_t extent[2];
    hid_t space = H5Dget_space(dataset), memory = H5Screate_simple(2, counts, NULL), transfer = H5Pcreate(H5P_DATASET_XFER);
    H5Sget_simple_extent_dims(space, extent, NULL);
    if (is_write && index >= extent[0]) {
        CHECK(H5Dset_extent(dataset, (hsize_t[]){index + 1, extent[1]}));
        H5Sclose(space), space = H5Dget_space(dataset);
    }
    CHECK(H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){index, first_cell}, NULL, counts, NULL));
    CHECK(H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE));
    CHECK(is_write ? H5Dwrite(dataset, H5T_NATIVE_INT64, memory, space, transfer, words)
                   : H5Dread(dataset, H5T_NATIVE_INT64, memory, space, transfer, words));
    H5Pclose(transfer), H5Sclose(memory), H5Sclose(space);
}

void read_record(long index, int64_t *words) { transfer_record(index, words, 0); }

void write_record(long index, const int64_t *words) { transfer_record(index, (int64_t *)words, 1); }

void flush_records(void) { CHECK(H5Fflush(file, H5F_SCOPE_LOCAL)); }

void close_records(void) { CHECK(H5Dclose(dataset)), CHECK(H5Fclose(file)); }
