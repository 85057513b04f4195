/* Parallel HDF5, with a file and a dataset that stay open and are never flushed. */
#include "common.h"

#include <hdf5.h>

static void run_history(void) {
    hid_t access = H5Pcreate(H5P_FILE_ACCESS), creation = H5Pcreate(H5P_DATASET_CREATE);
    hid_t transfer = H5Pcreate(H5P_DATASET_XFER);
    H5Pset_fapl_mpio(access, MPI_COMM_WORLD, MPI_INFO_NULL);
    H5Pset_dxpl_mpio(transfer, H5FD_MPIO_COLLECTIVE);
    H5Pset_chunk(creation, 2, (hsize_t[]){4, 64});
    H5Pset_obj_track_times(creation, 0);
    hid_t file = H5Fcreate("history.h5", H5F_ACC_EXCL, H5P_DEFAULT, access);
    hsize_t shape[2] = {0, 64 * rank_count};
    hid_t space = H5Screate_simple(2, shape, (hsize_t[]){H5S_UNLIMITED, shape[1]});
    hid_t memory = H5Screate_simple(1, (hsize_t[]){64}, NULL);
    hid_t dataset = H5Dcreate2(file, "field", H5T_NATIVE_INT, space, H5P_DEFAULT, creation, H5P_DEFAULT);
    FOR_EACH_STEP {
        int values[64];
        fill_values(values, 64);
        shape[0] = step + 1;
        CHECK(H5Dset_extent(dataset, shape) >= 0);
        H5Sclose(space), space = H5Dget_space(dataset);
        delay_rank();
        H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){step, 64 * rank}, NULL, (hsize_t[]){1, 64}, NULL);
        CHECK(H5Dwrite(dataset, H5T_NATIVE_INT, memory, space, transfer, values) >= 0);
        H5Sselect_hyperslab(space, H5S_SELECT_SET, (hsize_t[]){step / 2, 64 * rank}, NULL, (hsize_t[]){1, 64}, NULL);
        CHECK(H5Dread(dataset, H5T_NATIVE_INT, memory, space, transfer, values) >= 0);
        RECORD(values);
    }
    CHECK(H5Dclose(dataset) >= 0 && H5Fclose(file) >= 0);
}

MAIN(VARIANT(history))
