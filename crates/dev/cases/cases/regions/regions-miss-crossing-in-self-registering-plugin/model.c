/* Usage: model balanced|lookup_on_root|crossing|crossing_with_lookup PLUGIN */
#include <dlfcn.h>
#include <respare.h>

#include "unmodified.h"

void (*send_message)(int), (*receive_message)(int *);

int main(int argc, char **argv) {
    initialize_model(argc, argv, MPI_THREAD_SINGLE);
    uint64_t step = 0;
    int sum = 0, received = 0, is_crossing = strstr(variant, "crossing") != NULL;
    REQUIRE(respare_init() == 0 && respare_restore(&step) == 0);
    REQUIRE(dlopen(argv[2], RTLD_NOW));
    /* An unrelated library, such as one for output that only rank 0 needs. */
    if (is_variant("crossing_with_lookup") || (is_variant("lookup_on_root") && rank == 0))
        REQUIRE(dlsym(dlopen("libm.so.6", RTLD_NOW), "cos"));
    for (; step < 20; step++) {
        if (is_crossing && rank == 0) send_message(1);
        MPI_Barrier(MPI_COMM_WORLD);
        REQUIRE(respare_checkpoint(step) >= 0);
        if (!is_crossing && rank == 0) send_message(1);
        if (rank == 1) receive_message(&received);
        sum += received;
        usleep(50000);
    }
    if (rank == 1) printf("%d\n", sum);
    REQUIRE(respare_finalize() == 0);
    return MPI_Finalize();
}
