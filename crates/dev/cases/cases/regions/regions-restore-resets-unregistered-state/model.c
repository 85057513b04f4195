#include "model.h"

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    for (restore_model(); step < 10; step++) {
        checkpoint_model();
        value = rand();
    }
    return finalize_model();
}
