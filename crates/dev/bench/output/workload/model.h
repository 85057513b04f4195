/* The parameters and state that the files of the workload share. */
#include <mpi.h>
#include <stdint.h>

#define PARAMETERS(X)                                                                                          \
    X(steps, 100) X(step_ms, 200) X(state_kb, 1024)                                                            \
    X(history_every, 0)      /* steps between the records of the history files, which stay open */              \
    X(history_kb, 256)       /* one record of one file */                                                      \
    X(history_stride, 1)     /* ranks per history file */                                                      \
    X(history_records, 0)    /* records after which a new file starts; 0 for never */                          \
    X(history_reopens, 0)    /* 1 closes the file after each record */                                         \
    X(shared_every, 0)       /* steps between the records of the MPI-IO file */                                \
    X(shared_kb, 256)        /* one rank's part of a record */                                                 \
    X(shared_records, 0)     /* records after which a new file starts; 0 for never */                          \
    X(restart_every, 0) X(restart_kb, 8192) /* per rank */                                                     \
    X(restart_first, 0)      /* the step of the first restart; 0 for restart_every */                          \
    X(restart_files, 1)      /* per rank; 0 for one MPI-IO file of all ranks */                                \
    X(restart_fields, 8)     /* writes per file, each followed by a collective */                              \
    X(restart_renames, 0)    /* 1 writes NAME.tmp and renames it */                                            \
    X(restart_overwrites, 0) /* 1 writes the same names each time; 0 writes new names and removes the old */   \
    X(record_pattern, 0)     /* through the I/O library: 1 means, 2 preallocated, 3 alternating, 4 server */   \
    X(record_every, 1) X(record_kb, 1024) /* per rank */ X(record_count, 8) /* per file */                     \
    X(record_reopens, 0)     /* see record_patterns.c */                                                       \
    X(log_every, 0)          /* steps between the lines of each rank's log file */                             \
    X(status_every, 0)       /* steps after which rank 0 opens, appends to and closes a status file */         \
    X(collective_writes, 0)  /* 1 writes the MPI-IO files with MPI_File_write_at_all */                        \
    X(stdout_bytes, 0)       /* per rank and step */                                                           \
    X(large_rank_factor, 1)  /* the last rank has this multiple of state_kb */                                 \
    X(growth_factor, 1)      /* the state alternates between state_kb and this multiple */                     \
    X(growth_every, 20)
#define DECLARE_PARAMETER(name, value) extern long name;
PARAMETERS(DECLARE_PARAMETER)

/* `digest` depends on the state of all ranks, and `read_digest` on all that this rank has read from its files. */
extern uint64_t digest, read_digest;

void check_call(int is_successful, const char *subject);
void report_progress(const char *phase, long step);
uint64_t mix_bits(uint64_t value);
int get_rank(MPI_Comm communicator);
int get_rank_count(MPI_Comm communicator);
/* Collective: names restart `number` in the pointer file once all ranks have closed it. */
void write_pointer(long number);

int is_output_server(void);
void write_records(long step);
void finish_records(void);
