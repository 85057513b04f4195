/* Each rank writes one byte of field.bin. */
#include "model.h"

int main(void) {
    char path[RESPARE_MAX_PATH];
    REQUIRE(respare_init() >= 0);
    REQUIRE(respare_get_output_path("field.bin", RESPARE_OUTPUT_CREATE | RESPARE_OUTPUT_SHARED, path, sizeof path) == 0);
    int descriptor = open(path, O_WRONLY | O_CREAT, 0644);
    REQUIRE(pwrite(descriptor, "1", 1, atoi(getenv("PMI_RANK") ?: getenv("OMPI_COMM_WORLD_RANK"))) == 1 && close(descriptor) == 0);
    return respare_finalize() < 0;
}
