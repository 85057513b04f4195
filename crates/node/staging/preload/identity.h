/* The device and inode numbers that a program sees; see identity.c. */
#ifndef RESPARE_IDENTITY_H
#define RESPARE_IDENTITY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

struct file_id {
    uint64_t device, inode;
};

/* `InodeChange` of respare-image-abi: the kernel's numbers of a file at a cut, and after its restore.
 * With inode 0 it describes a device. */
struct inode_change {
    struct file_id old, new;
};

/* Makes each file of `changes` keep its numbers. The other threads must be suspended. It neither
 * locks nor calls malloc. Returns -1 if no memory is left. */
int respare_apply_inode_changes(const struct inode_change *changes, size_t count);

/* Set in the copy of this library that serves MPI and respare alone. */
extern _Atomic bool respare_staging_shows_kernel_ids;

#pragma GCC visibility push(hidden)
/* These return the kernel's numbers. wrappers.c replaces them with versions that stage the path, and
 * that set `staged_id` if the agent has assigned other numbers. */
int read_path_status(int at, const char *path, void *result, int flags, struct file_id *staged_id);
int read_descriptor_status(int descriptor, void *result);
int read_extended_status(int at, const char *path, int flags, unsigned mask, void *result,
                         struct file_id *staged_id);
/* Sets `staged_id` if `descriptor` refers to a working copy. */
void find_working_copy(int descriptor, struct file_id *staged_id);
/* Returns the path of a file in the staging directory, or "". */
const char *get_outside_flag_path(void);

/* Returns the number that the program sees for `path` if that is not staged, or 0. */
uint64_t read_unstaged_inode(int at, const char *path);
/* Records the numbers of `descriptor`, which has just been opened, or is -1. */
void keep_identity(int descriptor, bool is_staged, struct file_id staged_id);
/* Returns `duplicate`, which has just been made of `descriptor`, or is -1. */
int copy_identity(int descriptor, int duplicate);
/* Call it before `descriptor` is closed. */
void drop_identity(int descriptor);
/* Returns whether this process has opened `descriptor` by a staged name. */
bool is_staged_descriptor(int descriptor);
#pragma GCC visibility pop

#endif
