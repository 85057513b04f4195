/* Appends the name of each program that loads this library to RECORD_DIRECTORY/user-UID. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <unistd.h>

__attribute__((constructor)) static void record_user(void) {
    char path[4096];
    snprintf(path, sizeof path, "%s/user-%d", RECORD_DIRECTORY, (int)geteuid());
    FILE *file = fopen(path, "a");
    if (!file) return;
    fprintf(file, "%s\n", program_invocation_short_name);
    fclose(file);
}
