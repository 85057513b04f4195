/* The output patterns that use an I/O library. Whatever a pattern reads goes into `read_digest`, and so into all later state.
 * A rollback that leaves a later write in a file therefore changes the result. */
#include <stdio.h>
#include <stdlib.h>
#include "model.h"
#include "records.h"

enum { MEANS = 1, PREALLOCATED, ALTERNATING, SERVER };
static int64_t *words;
static long word_count;
static int is_open;

static void start_file(const char *name, long number, int is_new, long allocated_count) {
    MPI_Comm communicator = is_parallel_library() && record_pattern != SERVER ? MPI_COMM_WORLD : MPI_COMM_SELF;
    char path[64];
    sprintf(path, "%s.%03ld.%04d.nc", name, number, communicator == MPI_COMM_WORLD ? 0 : get_rank(MPI_COMM_WORLD));
    if (is_new) create_records(path, communicator, word_count, allocated_count);
    else open_records(path, communicator, word_count);
    is_open = 1;
}

void finish_records(void) {
    if (is_open) close_records();
    is_open = 0;
}

static void digest_record(long index) {
    read_record(index, words);
    for (long word = 0; word < word_count; word++) read_digest = read_digest * 31 + words[word];
}

/* Adds the state's contribution to `words`, which holds the record that was last read or written. */
static void accumulate_record(long index) {
    uint64_t seed = mix_bits(digest + index * 4099 + get_rank(MPI_COMM_WORLD));
    for (long word = 0; word < word_count; word++) words[word] += seed + word * 0x9e3779b97f4a7c15;
    write_record(index, words);
}

/* Each call adds to one record of one file, in rotation. */
static void update_means(long number) {
    if (!is_open) start_file("history/means", 0, !number, 0);
    if (number >= record_count) digest_record(number % record_count);
    accumulate_record(number % record_count);
    if (record_reopens) finish_records();
    else flush_records();
}

/* Each call replaces the fill values of one record. A new file starts when all are replaced. */
static void write_preallocated(long number) {
    long index = number % record_count;
    if (!is_open) start_file("history/preallocated", number / record_count, !index, record_count);
    digest_record(index);
    accumulate_record(index);
    if (record_reopens || index + 1 == record_count) finish_records();
    else flush_records();
}

/* Each call writes a whole restart under one of two names, and then the pointer. `record_reopens` overwrites it in place. */
static void write_alternating(long number) {
    if (number >= 2) {
        start_file("restart/alternating", number % 2, 0, 0);
        digest_record(number % record_count);
        if (!record_reopens) finish_records();
    }
    if (!is_open) start_file("restart/alternating", number % 2, 1, 0);
    for (long index = 0; index < record_count; index++) accumulate_record(index);
    finish_records();
    write_pointer(number);
}

/* The last rank writes in every step instead of sleeping, and opens the next file as soon as it has closed one. */
static void serve_output(long number) {
    long index = number % record_count;
    if (!number) start_file("history/server", 0, 1, 0);
    if (index) digest_record(0), accumulate_record(0);
    accumulate_record(index);
    if (index + 1 == record_count) finish_records(), start_file("history/server", number / record_count + 1, 1, 0);
}

int is_output_server(void) { return record_pattern == SERVER && get_rank(MPI_COMM_WORLD) == get_rank_count(MPI_COMM_WORLD) - 1; }

void write_records(long step) {
    if (!words) words = calloc(word_count = record_kb * 128, sizeof *words);
    if (is_output_server()) serve_output(step - 1);
    if (step % record_every) return;
    long number = step / record_every - 1;
    if (record_pattern == MEANS) update_means(number);
    if (record_pattern == PREALLOCATED) write_preallocated(number);
    if (record_pattern != ALTERNATING) return;
    report_progress("restart_started", step);
    write_alternating(number);
    report_progress("restart_ended", step);
}
