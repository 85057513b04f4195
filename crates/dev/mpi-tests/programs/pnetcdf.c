/* PnetCDF, with a file that stays open and is never synchronized. */
#include "common.h"

#include <pnetcdf.h>

static void run_history(void) {
    int file, dimensions[2], variables[2], request, status;
    CHECK(ncmpi_create(MPI_COMM_WORLD, "history.nc", NC_NOCLOBBER, MPI_INFO_NULL, &file) == NC_NOERR);
    ncmpi_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]);
    ncmpi_def_dim(file, "x", 64 * rank_count, &dimensions[1]);
    ncmpi_def_var(file, "temperature", NC_INT, 2, dimensions, &variables[0]);
    ncmpi_def_var(file, "salinity", NC_INT, 2, dimensions, &variables[1]);
    CHECK(ncmpi_enddef(file) == NC_NOERR);
    FOR_EACH_STEP {
        int values[65];
        MPI_Offset start[2] = {step, 64 * rank}, count[2] = {1, 64};
        fill_values(values, 65);
        CHECK(ncmpi_put_vara_int_all(file, variables[0], start, count, values) == NC_NOERR);
        CHECK(ncmpi_iput_vara_int(file, variables[1], start, count, values + 1, &request) == NC_NOERR);
        delay_rank();
        CHECK(ncmpi_wait_all(file, 1, &request, &status) == NC_NOERR);
        start[0] = step / 2;
        CHECK(ncmpi_get_vara_int_all(file, variables[1], start, count, values) == NC_NOERR);
        RECORD(values);
    }
    CHECK(ncmpi_close(file) == NC_NOERR);
}

MAIN(VARIANT(history))
