/* A deterministic program that restores exactly. Rank 0 prints the current time in the strftime format argv[1]. */
#include "model.h"
#include <time.h>

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    restore_model();
    for (; step < 60; step++) {
        checkpoint_model();
        advance_model();
    }
    char text[100];
    time_t now = time(NULL);
    strftime(text, sizeof text, argv[1], gmtime(&now));
    if (!rank) puts(text);
    /* No two runs print the same second. */
    while (time(NULL) == now) usleep(10000);
    return finalize_model();
}
