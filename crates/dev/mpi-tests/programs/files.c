/* MPI-IO on files that stay open across cuts. */
#include "common.h"

#include <sys/stat.h>

static MPI_File open_file(MPI_Comm communicator, const char *name, int mode, MPI_Info info) {
    MPI_File file;
    CHECK(MPI_File_open(communicator, name, mode, info, &file) == MPI_SUCCESS);
    MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
    return file;
}

/* Gives each rank every rank_count-th block of 4 ints. */
static void set_interleaved_view(MPI_File file) {
    MPI_Datatype block, filetype;
    MPI_Type_contiguous(4, MPI_INT, &block);
    MPI_Type_create_resized(block, 0, 4 * rank_count * sizeof(int), &filetype);
    MPI_Type_commit(&filetype);
    MPI_File_set_view(file, 4 * rank * sizeof(int), MPI_INT, filetype, "native", MPI_INFO_NULL);
    MPI_Type_free(&block), MPI_Type_free(&filetype);
}

static void record_count(MPI_Status *status) {
    int count;
    MPI_Get_count(status, MPI_INT, &count), RECORD(count);
}

static void run_file_views(void) {
    MPI_Comm communicator;
    MPI_Info info;
    MPI_Info_create(&info), MPI_Info_set(info, "cb_buffer_size", "65536");
    MPI_Comm_dup(MPI_COMM_WORLD, &communicator);
    mkdir("first", 0777), mkdir("second", 0777);
    CHECK(chdir("first") == 0);
    MPI_File file = open_file(communicator, "view", MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR, info);
    MPI_File scratch = open_file(communicator, "scratch", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, info);
    CHECK(chdir("../second") == 0);
    MPI_Comm_free(&communicator), MPI_Info_free(&info);
    set_interleaved_view(file);
    MPI_File_set_atomicity(scratch, 1);
    FOR_EACH_STEP {
        int values[4], mode, is_atomic, flag;
        char text[MPI_MAX_DATAREP_STRING + 1] = "";
        MPI_Offset offsets[2];
        MPI_Datatype etype, filetype;
        MPI_Status status;
        fill_values(values, 4);
        MPI_File_write_at(scratch, rank * sizeof values, values, 4, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_write(file, values, 3, MPI_INT, &status), record_count(&status);
        delay_rank();
        MPI_File_write_all(file, values + 3, 1, MPI_INT, &status), record_count(&status);
        if (rank == step % rank_count) delay_rank();
        MPI_File_read_at_all(file, step / 2 * 4, values, 4, MPI_INT, &status), RECORD(values);
        MPI_File_read_at(scratch, rank * sizeof values, values, 4, MPI_INT, &status), RECORD(values);
        MPI_File_get_position(file, &offsets[0]), RECORD(offsets[0]);
        MPI_File_get_view(file, &offsets[1], &etype, &filetype, text), RECORD(offsets);
        CHECK(etype == MPI_INT && strcmp(text, "native") == 0);
        MPI_Type_free(&filetype);
        MPI_File_get_amode(file, &mode), RECORD(mode);
        MPI_File_get_amode(scratch, &mode), RECORD(mode);
        MPI_File_get_atomicity(scratch, &is_atomic), RECORD(is_atomic);
        MPI_File_get_info(file, &info), MPI_Info_get(info, "cb_buffer_size", 16, text, &flag), MPI_Info_free(&info);
        record_bytes(text, strlen(text));
        CHECK(MPI_File_f2c(MPI_File_c2f(file)) == file);
    }
    CHECK(chdir("../first") == 0);
    MPI_File_close(&scratch), MPI_File_close(&file);
    CHECK(file == MPI_FILE_NULL);
}

static void run_shared_file_pointer(void) {
    MPI_File file = open_file(MPI_COMM_WORLD, "ordered", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL);
    MPI_File_set_view(file, 8, MPI_INT, MPI_INT, "native", MPI_INFO_NULL);
    FOR_EACH_STEP {
        int values[8];
        MPI_Offset offset;
        fill_values(values, 8);
        MPI_File_write_ordered(file, values, 1 + rank, MPI_INT, MPI_STATUS_IGNORE);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == step % rank_count) MPI_File_write_shared(file, values, 2, MPI_INT, MPI_STATUS_IGNORE);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_File_get_position_shared(file, &offset), RECORD(offset);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_File_close(&file);
}

static void run_nonblocking_file_access(void) {
    MPI_File file = open_file(MPI_COMM_WORLD, "records", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL);
    set_interleaved_view(file);
    FOR_EACH_STEP {
        int values[12], previous[4];
        MPI_Request requests[2];
        MPI_Status statuses[2];
        fill_values(values, 12);
        MPI_File_iwrite_at(file, 12 * step, values, 4, MPI_INT, &requests[0]);
        if (rank == step % rank_count) delay_rank();
        MPI_File_iwrite_at_all(file, 12 * step + 4, values + 4, 4, MPI_INT, &requests[1]);
        delay_rank();
        MPI_Waitall(2, requests, statuses);
        MPI_File_write_at_all_begin(file, 12 * step + 8, values + 8, 4, MPI_INT);
        delay_rank();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_File_write_at_all_end(file, values + 8, &statuses[0]);
        MPI_File_iread(file, previous, 4, MPI_INT, &requests[0]);
        delay_rank();
        MPI_Wait(&requests[0], &statuses[0]), RECORD(previous), record_count(&statuses[0]);
        MPI_File_read_all_begin(file, previous, 4, MPI_INT);
        MPI_File_read_all_end(file, previous, &statuses[0]), RECORD(previous);
    }
    MPI_File_close(&file);
}

static int file_error_count;
static void count_file_error(MPI_File *file, int *code, ...) { file_error_count += *file == MPI_FILE_NULL; }

/* Half of the ranks append to a series of files, while each other rank has a file of its own. */
static void run_file_series(void) {
    MPI_Comm communicator;
    MPI_Errhandler handler;
    MPI_Comm_split(MPI_COMM_WORLD, rank < 2 ? 0 : rank, rank, &communicator);
    MPI_File_create_errhandler(count_file_error, &handler);
    MPI_File_set_errhandler(MPI_FILE_NULL, handler);
    FOR_EACH_STEP {
        char name[32];
        int values[8], class;
        MPI_File file;
        MPI_Offset size;
        /* With a user-defined handler, MPICH 5.0 itself returns MPI_SUCCESS here. */
        MPI_File_open(communicator, "absent", MPI_MODE_RDONLY, MPI_INFO_NULL, &file), RECORD(file_error_count);
        /* MPICH 4.0 miscounts the references of a handler that a new file inherits. */
        MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_RETURN);
        MPI_Error_class(MPI_File_open(communicator, "absent", MPI_MODE_RDONLY, MPI_INFO_NULL, &file), &class);
        RECORD(class);
        sprintf(name, "series-%d-%d", rank < 2 ? 0 : rank, step / 10);
        file = open_file(communicator, name, MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_APPEND, MPI_INFO_NULL);
        MPI_File_set_errhandler(MPI_FILE_NULL, handler);
        MPI_File_get_position(file, &size), RECORD(size);
        fill_values(values, 8);
        MPI_Barrier(communicator);
        delay_rank();
        MPI_File_seek(file, rank % 2 * sizeof values, MPI_SEEK_CUR);
        MPI_File_write_all(file, values, 8, MPI_INT, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 0) MPI_File_delete("series-0-1", MPI_INFO_NULL);
}

/* Each step has another view. One rank's is empty, and the others stop inside an irregular block. */
static void run_changing_views(void) {
    MPI_File file = open_file(MPI_COMM_WORLD, "blocks", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL);
    /* Collective writes leave arbitrary bytes in the holes of a new file. */
    static int zeros[72 * STEP_COUNT];
    MPI_File_write_at_all(file, 0, zeros, rank ? 0 : 72 * STEP_COUNT, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_sync(file), MPI_Barrier(MPI_COMM_WORLD);
    FOR_EACH_STEP {
        int values[12], count = rank == step % rank_count ? 0 : 2, first_count = count * (1 + step % 3);
        MPI_Datatype blocks, filetype;
        fill_values(values, 12);
        MPI_Type_indexed(count, (int[]){1, 3}, (int[]){1 + rank, 8 + 3 * rank}, MPI_INT, &blocks);
        MPI_Type_create_resized(blocks, 0, 24 * sizeof(int), &filetype);
        MPI_Type_commit(&filetype);
        MPI_File_set_view(file, 72 * step * sizeof(int), MPI_INT, filetype, "native", MPI_INFO_NULL);
        MPI_Type_free(&blocks), MPI_Type_free(&filetype);
        MPI_File_write_all(file, values, first_count, MPI_INT, MPI_STATUS_IGNORE);
        delay_rank();
        MPI_File_write_all(file, values + 6, 3 * count, MPI_INT, MPI_STATUS_IGNORE);
    }
    MPI_File_close(&file);
}

static void run_removed_file(void) {
    open_file(MPI_COMM_WORLD, "removed", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) unlink("removed");
    FOR_EACH_STEP delay_rank(), MPI_Barrier(MPI_COMM_WORLD);
}

static void run_sequential_file(void) {
    open_file(MPI_COMM_WORLD, "stream", MPI_MODE_CREATE | MPI_MODE_WRONLY | MPI_MODE_SEQUENTIAL, MPI_INFO_NULL);
}

/* Each step rewrites 4 bytes of a file with 64 MiB. */
static void run_large_file(void) {
    FILE *stream = rank == 0 ? fopen("large", "w+") : NULL;
    CHECK(!stream || ftruncate(fileno(stream), 64 << 20) == 0);
    FOR_EACH_STEP {
        if (stream) rewind(stream), fwrite(&step, sizeof step, 1, stream), fflush(stream);
        delay_rank(), MPI_Barrier(MPI_COMM_WORLD);
    }
}

MAIN(VARIANT(large_file), VARIANT(changing_views), VARIANT(removed_file), VARIANT(sequential_file), VARIANT(file_views),
     VARIANT(shared_file_pointer), VARIANT(nonblocking_file_access), VARIANT(file_series))
