/* The input monitor records which files a process opens, reads and seeks. It changes no call and
 * decides nothing; src/inputs/monitor.rs mirrors these structures and evaluates them. */
#ifndef RESPARE_MONITOR_H
#define RESPARE_MONITOR_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { DESCRIPTOR_CAPACITY = 1 << 16, UNIT_CAPACITY = 1 << 16, LOG_CAPACITY = 1 << 20 };

/* Events since the rank library last took them. Only absolute seeks count. */
enum { EVENT_SEEK = 1, EVENT_READ = 2, EVENT_READ_BEFORE_SEEK = 4 };
enum library { LIBRARY_NONE, LIBRARY_ZLIB, LIBRARY_MPI };

/* The last `read` or `fread` since the last absolute seek. */
struct last_read {
    const void *destination, *caller;
    size_t requested_bytes;
    int64_t returned_bytes;
};

struct descriptor {
    /* Incremented at every open and close. */
    uint32_t serial;
    uint8_t events;
    /* The events that a guarded file with this descriptor number had when it was closed. */
    uint8_t closed_events;
    /* Set by the rank library. */
    bool is_guarded;
    /* Opened for reading, and not yet seen by the rank library. */
    bool is_new;
    uint8_t library;
    struct last_read last_read;
    /* The return address of the fopen call. */
    const void *opener;
    /* The argument of the first seek among `events`. */
    int64_t first_seek_offset;
    /* The gzFile or MPI_File; zlib's gztell64, and its result when the events were taken. */
    void *handle;
    int64_t (*tell)(void *handle);
    int64_t observed_position;
    /* MPI-IO's file pointers, as if the view were contiguous. */
    int64_t individual_position, shared_position, view_displacement, element_bytes;
};

struct fortran_unit {
    uint8_t events;
    /* The last READ hit the end of the file. */
    bool is_after_end;
};

/* The header of a log entry; the path follows, padded to a multiple of 8 bytes. */
struct log_entry {
    uint64_t length;
    int64_t modified_seconds, modified_nanoseconds;
    /* Written last, so 0 marks an incomplete entry. */
    uint64_t path_bytes;
};

struct monitor {
    /* Set at every open for reading. */
    bool has_opened;
    bool is_log_disabled;
    /* One more than the largest descriptor that was opened. */
    uint32_t descriptor_count;
    /* It exceeds LOG_CAPACITY if entries were dropped. */
    uint64_t log_bytes;
    struct descriptor descriptors[DESCRIPTOR_CAPACITY];
    /* Indexed by the low 16 bits of the unit number. */
    struct fortran_unit units[UNIT_CAPACITY];
    /* The regular files that were opened for reading. */
    uint64_t log[LOG_CAPACITY / 8];
};

extern struct monitor respare_input_monitor;

/* Defines the symbol `name` under another C name, so that the library's prototype does not
 * interfere. */
#define DEFINE(type, name, parameters)                                                             \
    type wrap_##name parameters __asm__(#name);                                                    \
    type wrap_##name parameters

/* The definition of `name` that this library hides. */
#define NEXT(name)                                                                                 \
    ({                                                                                             \
        static void *next;                                                                         \
        const void *call_site = __builtin_return_address(0);                                       \
        (__typeof__(&wrap_##name))(next ? next : find_next_symbol(#name, call_site, &next));       \
    })

#pragma GCC visibility push(hidden)
void *find_next_symbol(const char *name, const void *caller, void **cache);
/* The descriptor of this thread's last relative lseek. */
extern __thread int last_queried_descriptor __attribute__((tls_model("initial-exec")));
#pragma GCC visibility pop

static inline struct descriptor *get_descriptor(int number) {
    return (unsigned)number < DESCRIPTOR_CAPACITY ? &respare_input_monitor.descriptors[number]
                                                  : NULL;
}

static inline void add_read_event(uint8_t *events) {
    *events |= *events & EVENT_SEEK ? EVENT_READ : EVENT_READ | EVENT_READ_BEFORE_SEEK;
}

#endif
