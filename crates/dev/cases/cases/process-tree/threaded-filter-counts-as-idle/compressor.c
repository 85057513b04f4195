/* Usage: compressor main|thread SECONDS. Computes for SECONDS on that thread, and then prints one line. */
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

static void *compute_result(void *seconds) {
    for (time_t deadline = time(NULL) + atoi(seconds); time(NULL) < deadline;) {}
    return NULL;
}

int main(int argc, char **argv) {
    pthread_t thread;
    if (!strcmp(argv[1], "main")) compute_result(argv[2]);
    else if (pthread_create(&thread, NULL, compute_result, argv[2]) || pthread_join(thread, NULL)) return 1;
    return puts("complete") < 0;
}
