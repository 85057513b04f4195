/* I/O patterns of NetCDF, HDF5 and SQLite. The first two store times in their files, so each
 * pattern reads its files back, and removes those that can differ between plain runs. */
#include "patterns.h"

#include <hdf5.h>
#include <netcdf.h>
#include <sqlite3.h>

static const int netcdf_formats[] = {0, NC_64BIT_OFFSET, NC_SHARE, NC_NETCDF4};
static const char *netcdf_names[] = {"classic", "offset64", "share", "netcdf4"};
enum { UNSYNCED, SYNCED, REOPENED, SERIES, HABIT_COUNT };
static const char *habit_names[] = {"unsynced", "synced", "reopened", "series"};
enum { SERIES_LENGTH = 6 };

static const char *get_path(int step) {
    return format_text("%s.%d", current->name, current->choices[1] == SERIES ? step / SERIES_LENGTH : 0);
}

static void run_netcdf(void) {
    int format = netcdf_formats[current->choices[0]], habit = current->choices[1], file, dimension, variable;
    size_t length = habit == SERIES ? SERIES_LENGTH : STEP_COUNT;
    FOR_EACH_STEP {
        size_t index = STEP % length;
        double value = STEP * 1.5;
        if (index == 0) {
            CHECK((!STEP || !nc_close(file)) && !nc_create(get_path(STEP), format | NC_NOCLOBBER, &file));
            CHECK(!nc_def_dim(file, "time", NC_UNLIMITED, &dimension));
            CHECK(!nc_def_var(file, "value", NC_DOUBLE, 1, &dimension, &variable));
            CHECK(format != NC_NETCDF4 || !nc_def_var_deflate(file, variable, 1, 1, 1));
            CHECK(!nc_enddef(file));
        } else if (habit == REOPENED) {
            CHECK(!nc_open(get_path(STEP), NC_WRITE, &file));
        }
        CHECK(!nc_put_var1_double(file, variable, &index, &value));
        CHECK(habit == UNSYNCED || !(habit == REOPENED ? nc_close : nc_sync)(file));
    }
    CHECK(habit == REOPENED || !nc_close(file));
    for (int first = 0; first < STEP_COUNT; first += length) {
        double values[STEP_COUNT];
        CHECK(!nc_open(get_path(first), NC_NOWRITE, &file) && !nc_get_var_double(file, 0, values));
        record_bytes(values, length * sizeof *values);
        CHECK(!nc_close(file) && (format != NC_NETCDF4 || !unlink(get_path(first))));
    }
}

/* The latest format marks an open file, and refuses to open a marked one. */
static void run_hdf5(void) {
    int habit = current->choices[1], length = habit == SERIES ? SERIES_LENGTH : STEP_COUNT;
    hid_t properties = H5Pcreate(H5P_FILE_ACCESS), scalar = H5Screate(H5S_SCALAR), file = -1;
    if (current->choices[0]) H5Pset_libver_bounds(properties, H5F_LIBVER_LATEST, H5F_LIBVER_LATEST);
    FOR_EACH_STEP {
        if (STEP % length == 0) {
            CHECK(!STEP || !H5Fclose(file));
            file = H5Fcreate(get_path(STEP), H5F_ACC_EXCL, H5P_DEFAULT, properties);
        } else if (habit == REOPENED) {
            file = H5Fopen(get_path(STEP), H5F_ACC_RDWR, properties);
        }
        hid_t dataset = H5Dcreate2(file, format_text("%d", STEP), H5T_NATIVE_INT, scalar, 0, 0, 0);
        CHECK(!H5Dwrite(dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, 0, &STEP) && !H5Dclose(dataset));
        if (habit == SYNCED) CHECK(!H5Fflush(file, H5F_SCOPE_GLOBAL));
        if (habit == REOPENED) CHECK(!H5Fclose(file));
    }
    CHECK(habit == REOPENED || !H5Fclose(file));
    for (int step = 0, value; step < STEP_COUNT; step++) {
        if (step % length == 0) file = H5Fopen(get_path(step), H5F_ACC_RDONLY, properties);
        hid_t dataset = H5Dopen2(file, format_text("%d", step), 0);
        CHECK(!H5Dread(dataset, H5T_NATIVE_INT, H5S_ALL, H5S_ALL, 0, &value) && value == step);
        CHECK(!H5Dclose(dataset));
        if (step % length == length - 1) CHECK(!H5Fclose(file) && !unlink(get_path(step)));
    }
}

static const char *journal_modes[] = {"DELETE", "WAL"};

static int record_row(void *unused, int count, char **values, char **names) {
    return record_bytes(values[0], strlen(values[0])), 0;
}

/* Most cuts fall inside a transaction, which holds locks. The write-ahead log is also mapped. */
static void run_sqlite(void) {
    sqlite3 *database;
    CHECK(!sqlite3_open(current->name, &database));
#define EXECUTE(...) CHECK(!sqlite3_exec(database, format_text(__VA_ARGS__), record_row, NULL, NULL))
    EXECUTE("PRAGMA journal_mode = %s; PRAGMA synchronous = OFF; CREATE TABLE steps (value); BEGIN",
            journal_modes[current->choices[0]]);
    FOR_EACH_STEP EXECUTE("%s INSERT INTO steps VALUES (%d); SELECT sum(value) FROM steps",
                          STEP % 3 ? "" : "COMMIT; BEGIN;", STEP);
    EXECUTE("COMMIT; PRAGMA integrity_check");
    CHECK(!sqlite3_close(database));
}

int main(int argc, char **argv) {
    for (int habit = 0; habit < HABIT_COUNT; habit++) {
        const char *name = habit_names[habit];
        for (int format = 0; format < 4; format++)
            add_pattern(format_text("%s-%s", netcdf_names[format], name), run_netcdf, format, habit, 0);
        add_pattern(format_text("hdf5-%s", name), run_hdf5, 0, habit, 0);
        add_pattern(format_text("hdf5_latest-%s", name), run_hdf5, 1, habit, 0);
    }
    for (int mode = 0; mode < 2; mode++)
        add_pattern(format_text("sqlite-%s", journal_modes[mode]), run_sqlite, mode, 0, 0);
    return run_patterns(argc, argv);
}
