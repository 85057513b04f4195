#define _GNU_SOURCE
#include "unsynced_writes.h"
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

struct undo_record {
    struct undo_record *older;
    int client;
    off_t offset, end, old_length;
    ssize_t old_size;
    char old_bytes[];
};

struct dirty_file {
    struct dirty_file *next;
    uint64_t inode;
    int descriptor;
    struct undo_record *newest;
};

enum selection { CONFLICTING, OWN, OWN_UNDONE };
static struct dirty_file *dirty_files;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void undo_write(int descriptor, const struct undo_record *record) {
    struct stat status;
    fstat(descriptor, &status);
    off_t appended_start = record->offset + record->old_size;
    int has_failed = pwrite(descriptor, record->old_bytes, record->old_size, record->offset) != record->old_size;
    if (appended_start < record->end)
        has_failed |= status.st_size == record->end && record->old_length <= record->offset + record->old_size
                          ? ftruncate(descriptor, record->old_length)
                          : fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, appended_start, record->end - appended_start);
    if (has_failed || futimens(descriptor, (struct timespec[]){status.st_atim, status.st_mtim})) perror("cannot undo a write"), exit(2);
}

/* The caller holds `mutex`. */
static void remove_records(enum selection selection, int client, uint64_t inode, off_t offset, off_t end) {
    for (struct dirty_file **file_link = &dirty_files, *file; (file = *file_link);) {
        for (struct undo_record **link = &file->newest, *record; (!inode || file->inode == inode) && (record = *link);) {
            int is_selected = selection == CONFLICTING ? record->client != client && record->offset < end && offset < record->end
                                                       : record->client == client || client == ANY_CLIENT;
            if (is_selected && selection == OWN_UNDONE) undo_write(file->descriptor, record);
            if (is_selected) *link = record->older, free(record);
            else link = &record->older;
        }
        if (file->newest) file_link = &file->next;
        else *file_link = file->next, close(file->descriptor), free(file);
    }
}

static struct dirty_file *find_or_add_file(uint64_t inode, int descriptor) {
    struct dirty_file *file = dirty_files;
    while (file && file->inode != inode) file = file->next;
    if (file) return file;
    char path[32];
    sprintf(path, "/proc/self/fd/%d", descriptor);
    file = malloc(sizeof *file);
    *file = (struct dirty_file){dirty_files, inode, open(path, O_RDWR), NULL};
    return dirty_files = file;
}

ssize_t write_unsynced(int client, int descriptor, const void *data, size_t size, off_t offset) {
    struct stat status;
    pthread_mutex_lock(&mutex);
    fstat(descriptor, &status);
    if (fcntl(descriptor, F_GETFL) & O_APPEND) offset = status.st_size;
    remove_records(CONFLICTING, client, status.st_ino, offset, offset + size);
    struct dirty_file *file = find_or_add_file(status.st_ino, descriptor);
    struct undo_record *record = malloc(sizeof *record + (offset < status.st_size ? size : 0));
    *record = (struct undo_record){file->newest, client, offset, offset + size, status.st_size, 0};
    if (offset < status.st_size) record->old_size = pread(file->descriptor, record->old_bytes, size, offset);
    file->newest = record;
    ssize_t length = pwrite(descriptor, data, size, offset);
    pthread_mutex_unlock(&mutex);
    return length;
}

static void lock_and_remove_records(enum selection selection, int client, uint64_t inode, off_t offset, off_t end) {
    pthread_mutex_lock(&mutex);
    remove_records(selection, client, inode, offset, end);
    pthread_mutex_unlock(&mutex);
}

void flush_conflicting_writes(int client, uint64_t inode, off_t offset, size_t size) {
    lock_and_remove_records(CONFLICTING, client, inode, offset, offset + size);
}

void flush_writes(int client, uint64_t inode) { lock_and_remove_records(OWN, client, inode, 0, 0); }

void drop_unsynced_writes(int client) { lock_and_remove_records(OWN_UNDONE, client, 0, 0, 0); }
