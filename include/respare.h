/* respare: diskless checkpointing for parallel programs. docs/integration.md is the guide.
 *
 * Every function that returns int returns a negative RESPARE_ERROR_ code on failure, and
 * respare_get_error_message describes it. Calls from several threads are serialized. Outside
 * `respare run` and `respare agent` the program runs unprotected and says so once. */
#ifndef RESPARE_H
#define RESPARE_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define RESPARE_ERROR_USAGE (-1)    /* An invalid argument, or calls in the wrong order. */
#define RESPARE_ERROR_MISMATCH (-2) /* The regions differ from the resumed epoch's. */
#define RESPARE_ERROR_SYSTEM (-3)   /* The operating system refused an operation. */
#define RESPARE_ERROR_INTERNAL (-4) /* A bug in respare. Every later call fails too. */

#define RESPARE_OUTPUT_CREATE 1     /* The file replaces `name`. */
#define RESPARE_OUTPUT_APPEND 2     /* Its bytes are added to `name`. */
#define RESPARE_OUTPUT_UPDATE 4     /* It starts with the latest content of `name` and replaces it. */
#define RESPARE_OUTPUT_SHARED 0x100 /* Or-ed in: all ranks get the same path. */

/* A capacity that holds every path. */
#define RESPARE_MAX_PATH 4096

/* ---- Life cycle ---- */

/* Connects to the agent. Call it once, before or after MPI_Init. */
int respare_init(void);

/* Declares that this rank has finished; it must then exit with status 0. An exit without this
 * call fails the job. */
int respare_finalize(void);

/* Fails the job with `message` and exits with `exit_status`. It works without respare_init. */
void respare_abort(int exit_status, const char *message);

/* Describes this thread's last error, or returns "". Valid until the thread's next error. */
const char *respare_get_error_message(void);

/* The rank of this process and the number of ranks: those of MPI_COMM_WORLD in an MPI program. */
int respare_get_rank(void);
int respare_get_rank_count(void);

/* 1 if the program should write its own restart and stop, for example before a time limit, else
 * 0. All ranks see it change in the same checkpoint call. */
int respare_is_stop_requested(void);

/* ---- Registered memory ---- */

/* Registers a region of the state. The same name again replaces address and size. Any alignment;
 * size may be 0. The memory must be valid, and not in use by another thread, during every later
 * restore and checkpoint call. */
int respare_protect(const char *name, void *address, size_t size);

/* 1 and *size if the epoch being resumed has this region, else 0. */
int respare_get_saved_size(const char *name, size_t *size);

/* 1: the regions are filled and *step is set. 0: a fresh start; *step is unchanged. A name or size
 * mismatch is an error. */
int respare_restore(uint64_t *step);

/* Call it on every rank, at the top of every step, with no message in flight. The runtime decides
 * whether to save. After a restore the next call has the restored step. */
int respare_checkpoint(uint64_t step);

/* ---- Restart files ---- */

/* 1 and *step if an epoch is being resumed, else 0. It does not wait for the saved data, so call
 * it before the program's initialization. */
int respare_get_restored_step(uint64_t *step);

/* 1 and the directory that holds this rank's saved restart files, or 0 on a fresh start. */
int respare_get_restart_read_directory(char *path, size_t capacity);

/* Replaces respare_checkpoint, at the steps from which the program can restart. 0: nothing to do.
 * 1, on all ranks alike: write the restart files, close them, and call
 * respare_complete_checkpoint. */
int respare_begin_checkpoint(uint64_t step);

/* The empty directory in RAM for this rank's restart files, while a checkpoint is open. */
int respare_get_restart_write_directory(char *path, size_t capacity);

/* Saves the restart files together with any registered regions. If is_valid is 0 on any rank, the
 * epoch is not saved and the job continues. */
int respare_complete_checkpoint(int is_valid);

/* ---- Output ---- */

/* The path to which to write the output file `name`. It is valid until the next checkpoint call;
 * close the file before that call. A name has one writing rank, unless the mode is shared. */
int respare_get_output_path(const char *name, int mode, char *path, size_t capacity);

/* Adds a function that flushes the program's own stdout buffer before regions are saved. It must not
 * call respare. An image holds all buffers, so with images the function is not called. */
int respare_add_flush_function(void (*function)(void));

#ifdef __cplusplus
}
#endif

#endif
