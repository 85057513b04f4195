/* Rank 0 exits with an error as soon as it has read a byte of stdin. */
#include "output_common.h"

#include <unistd.h>

int main(void) {
    start_rank();
    if (rank == 0 && getchar() != EOF) _exit(42);
    return respare_finalize();
}
