/* `total` is not registered, so a restore makes it wrong. It is printed with the label argv[2]. */
#include <sys/random.h>

#include "model.h"

int main(int argc, char **argv) {
    uint32_t noise = 0;
    double total = 0;
    initialize_model(argc, argv);
    REQUIRE(!is_variant("varying") || getrandom(&noise, sizeof noise, 0) == sizeof noise);
    for (restore_model(); step < 20; step++) {
        checkpoint_model();
        advance_model();
        total += value;
    }
    printf("%s = %.15f\n", argv[2], total + noise * 1e-12);
    return finalize_model();
}
