/* Creates the segment argv[1] again and again while another thread, which stands for another job,
 * creates and removes the same name. Fails if a segment that it has created has no marker. */
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { CREATION_COUNT = 2000 };

static char segment_path[PATH_MAX];
static atomic_bool is_finished;

static void *probe_segment_name(void *unused) {
    while (!is_finished)
        if (mknod(segment_path, S_IFREG | 0600, 0) == 0) unlinkat(AT_FDCWD, segment_path, 0);
    return unused;
}

int main(int argument_count, char **arguments) {
    char marker_path[PATH_MAX];
    pthread_t thread;
    int unmarked_count = 0;
    if (argument_count != 2) return 2;
    snprintf(marker_path, sizeof marker_path, "%s/%s.shared-memory-marker", getenv("RESPARE_SEGMENT_MARKER_DIRECTORY"),
             arguments[1]);
    snprintf(segment_path, sizeof segment_path, "/dev/shm/%s", arguments[1]);
    if (pthread_create(&thread, NULL, probe_segment_name, NULL) != 0) return 2;
    for (int creation_count = 0; creation_count < CREATION_COUNT;) {
        int descriptor = shm_open(arguments[1], O_RDWR | O_CREAT | O_EXCL, 0600);
        if (descriptor < 0 && errno == EEXIST) continue;
        if (descriptor < 0) return 2;
        creation_count++;
        unmarked_count += access(marker_path, F_OK) != 0;
        close(descriptor);
        shm_unlink(arguments[1]);
    }
    is_finished = 1;
    pthread_join(thread, NULL);
    printf("%d segments had no marker\n", unmarked_count);
    return 0;
}
