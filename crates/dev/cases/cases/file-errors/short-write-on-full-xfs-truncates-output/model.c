/* Writes 64 MiB with one call, and ignores its result. */
#include <fcntl.h>
#include <string.h>

#include "gate.h"

enum { RESULT_BYTES = 64 << 20 };

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    wait_at_gate(1);
    char *bytes = memset(malloc(RESULT_BYTES), 'x', RESULT_BYTES);
    int descriptor = open("result", O_WRONLY | O_CREAT | O_TRUNC, 0644);
    fprintf(stderr, "write has returned %zd\n", write(descriptor, bytes, RESULT_BYTES));
    close(descriptor);
    wait_at_gate(2);
    return MPI_Finalize();
}
