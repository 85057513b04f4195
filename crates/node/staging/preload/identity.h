/* The device and inode numbers that a program sees; see identity.c. */
#ifndef RESPARE_IDENTITY_H
#define RESPARE_IDENTITY_H

#include <stddef.h>
#include <stdint.h>

struct file_id {
    uint64_t device, inode;
};

/* `InodeChange` of respare-image-abi: the kernel's numbers of a file at a cut, and after its restore. */
struct inode_change {
    struct file_id old, new;
};

/* Makes each file of `changes` keep its numbers. The other threads must be suspended. It neither
 * locks nor calls malloc. Returns -1 if no memory is left. */
int respare_apply_inode_changes(const struct inode_change *changes, size_t count);

#pragma GCC visibility push(hidden)
/* These return the kernel's numbers. wrappers.c replaces them with versions that stage the path. */
int read_path_status(int at, const char *path, void *result, int flags);
int read_descriptor_status(int descriptor, void *result);
int read_extended_status(int at, const char *path, int flags, unsigned mask, void *result);

/* `actual_path` is what the agent has made of `path`. `mode` and `id` are the kernel's for it. */
void record_identity(const char *path, const char *actual_path, unsigned mode, struct file_id id);
void keep_identity(const char *path, const char *actual_path, int descriptor);
void drop_identity(int descriptor);
#pragma GCC visibility pop

#endif
