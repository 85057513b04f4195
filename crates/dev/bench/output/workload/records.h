/* A file of numbered records, in the format of one I/O library. Each executable links one records_LIBRARY file.
 * With a parallel library, all ranks of `communicator` make each call, and each has `word_count` words of each record. */
#include <mpi.h>
#include <stdint.h>

int is_parallel_library(void);
/* The program has one such file open at a time. `record_count` records are allocated and filled at once; 0 lets the file grow. */
void create_records(const char *path, MPI_Comm communicator, long word_count, long record_count);
void open_records(const char *path, MPI_Comm communicator, long word_count);
void read_record(long index, int64_t *words);
void write_record(long index, const int64_t *words);
void flush_records(void);
void close_records(void);
