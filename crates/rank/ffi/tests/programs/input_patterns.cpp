// Reads and prints one 8-byte record per step. Arguments: a layer and an access pattern.
#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <string>

#include "respare.h"
#ifdef USE_MPI
#include <mpi.h>
static MPI_File mpi_file;
#endif

constexpr long RECORD_BYTES = 8, STEP_COUNT = 60, PERIOD = 10, CYCLE_STEPS = 20;
static std::string layer;
static bool is_open;
static int descriptor;
static FILE *stream;
static gzFile compressed;
static std::ifstream file_stream;

static void open_input(const std::string &name = "forcing") {
    if (layer == "descriptor") descriptor = open(name.c_str(), O_RDONLY);
    if (layer == "stream") stream = fopen(name.c_str(), "r");
    if (layer == "temporary") {
        stream = tmpfile();
        for (int index = 0; index < 200; index++) fprintf(stream, "%07d\n", index);
        rewind(stream);
    }
    if (layer == "stdin") stream = stdin;
    if (layer == "popen") stream = popen(("cat " + name).c_str(), "r");
    if (layer == "cin") std::ios::sync_with_stdio(false);
    if (layer == "ifstream") file_stream.open(name);
    if (layer == "gzip") compressed = gzopen((name + ".gz").c_str(), "r");
#ifdef USE_MPI
    MPI_File_open(MPI_COMM_WORLD, name.c_str(), MPI_MODE_RDONLY, MPI_INFO_NULL, &mpi_file);
#endif
    is_open = true;
}

static void close_input() {
    if (!is_open) return;
    if (layer == "descriptor") close(descriptor);
    if (layer == "stream") fclose(stream);
    if (layer == "ifstream") file_stream.close();
    if (layer == "gzip") gzclose(compressed);
#ifdef USE_MPI
    MPI_File_close(&mpi_file);
#endif
    is_open = false;
}

static std::string read_record() {
    char record[RECORD_BYTES + 1] = {};
    if (layer == "descriptor" && read(descriptor, record, RECORD_BYTES) < 0) exit(2);
    if (stream && !fgets(record, sizeof record, stream)) return "";
    if (layer == "cin") std::cin.read(record, RECORD_BYTES);
    if (layer == "ifstream") file_stream.read(record, RECORD_BYTES);
    if (layer == "gzip") gzread(compressed, record, RECORD_BYTES);
#ifdef USE_MPI
    auto read_mpi = layer == "shared" ? MPI_File_read_ordered : MPI_File_read_all;
    read_mpi(mpi_file, record, RECORD_BYTES, MPI_CHAR, MPI_STATUS_IGNORE);
#endif
    return record;
}

static void seek_record(long index) {
    long offset = index * RECORD_BYTES;
    if (layer == "descriptor") lseek(descriptor, offset, SEEK_SET);
    if (layer == "stream") fseek(stream, offset, SEEK_SET);
    if (layer == "ifstream") file_stream.seekg(offset);
    if (layer == "gzip") gzseek(compressed, offset, SEEK_SET);
#ifdef USE_MPI
    (layer == "shared" ? MPI_File_seek_shared : MPI_File_seek)(mpi_file, offset, MPI_SEEK_SET);
#endif
}

static void skip_records(long count) {
    for (long index = 0; index < count; index++) read_record();
}

int main(int argument_count, char **arguments) {
#ifdef USE_MPI
    MPI_Init(&argument_count, &arguments);
#endif
    uint64_t first_step = 0;
    if (argument_count != 3 || respare_init() < 0 || respare_restore(&first_step) < 0) return 1;
    layer = arguments[1];
    const std::string pattern = arguments[2];
    const bool is_lazy = pattern.rfind("lazy", 0) == 0 || pattern == "reopen";
    std::string record;
    if (!is_lazy) open_input(pattern == "skip-to-end" ? "exact" : "forcing");
    if (pattern == "header" || pattern == "idle") record = read_record();
    if (pattern == "initial-seek") seek_record(first_step);
    if (pattern == "initial-skip") skip_records(first_step);
    if (pattern == "periodic") seek_record(first_step / PERIOD);
    if (pattern == "closed") record = read_record(), close_input();

    for (uint64_t step = first_step; step < STEP_COUNT; step++) {
        if (respare_checkpoint(step) < 0) return 1;
        const bool is_first = step == first_step;
        if (pattern == "lazy-periodic" && step % PERIOD != 0) continue;
        if (pattern == "reopen") close_input();
        if (pattern == "next-file" && step == PERIOD) close_input(), open_input("next");
        if (is_lazy && !is_open) open_input();
        if (is_first && pattern == "lazy-rewind") seek_record(0);
        if (is_first && (pattern == "seek" || pattern == "lazy-seek") && step > 0) seek_record(step);
        if (is_first && pattern.find("skip") != std::string::npos && pattern != "initial-skip")
            skip_records(step);
        if (pattern.rfind("cyclic", 0) == 0 && step > 0 && step % CYCLE_STEPS == 0) seek_record(0);
        if (is_first && pattern == "cyclic-repositioned") skip_records(step % CYCLE_STEPS);
        if (pattern == "indexed" || pattern == "lazy-indexed") seek_record(step / PERIOD);
        const bool keeps_record = pattern == "periodic" && !is_first && step % PERIOD != 0;
        if (pattern != "idle" && pattern != "closed" && !keeps_record) record = read_record();
        if (pattern == "prefetch") seek_record(step + 1);
        fputs(record.c_str(), stdout);
        if (step == STEP_COUNT - 1) close_input();
    }
    int status = respare_finalize();
#ifdef USE_MPI
    MPI_Finalize();
#endif
    return status < 0;
}
