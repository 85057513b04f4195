/* Included before fault_file_system.c. It limits the sum of that file system's writes to 64 MB/s. */
#include <pthread.h>
#include <unistd.h>

static inline ssize_t write_slowly(int descriptor, const void *bytes, size_t size, off_t offset) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_mutex_lock(&mutex);
    usleep(size / 64);
    pthread_mutex_unlock(&mutex);
    return pwrite(descriptor, bytes, size, offset);
}
#define pwrite write_slowly
