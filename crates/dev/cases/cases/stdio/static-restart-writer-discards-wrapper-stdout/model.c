#include <fcntl.h>
#include <respare.h>
#include <stdio.h>
#include <unistd.h>

/* The first checkpoint call is always a cut. */
int main(void) {
    if (respare_init() < 0 || respare_begin_checkpoint(0) != 1 || close(creat("writing", 0666))) return 1;
    puts("writer");
    while (access("printed", F_OK)) usleep(10000);
    return respare_complete_checkpoint(1) < 0 || respare_finalize() < 0;
}
