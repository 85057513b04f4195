/* Models a write-back cache: a client's write is lost with that client, unless it has been flushed. The data goes to the backing file
 * at once, and an undo record stays until the flush. `inode` is the inode number in the backing directory. */
#include <stdint.h>
#include <sys/types.h>

enum { ANY_CLIENT = -1 };

/* Like pwrite on the backing `descriptor`, and keeps an undo record. */
ssize_t write_unsynced(int client, int descriptor, const void *data, size_t size, off_t offset);
/* Flushes the writes of clients other than `client` that overlap the range, as the revocation of an extent lock does. */
void flush_conflicting_writes(int client, uint64_t inode, off_t offset, size_t size);
/* Flushes the writes of `client`, which may be ANY_CLIENT, to `inode`, or to all inodes if that is 0. */
void flush_writes(int client, uint64_t inode);
/* Undoes the unflushed writes of `client`. Modification times stay, so that they do not reveal the loss. */
void drop_unsynced_writes(int client);
