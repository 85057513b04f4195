/* Each step adds the next record of stdin, which has 512 bytes, to the state. The variant "stream" reads them from one stream of
 * /dev/stdin, "closed" also closes descriptor 0, and "reopened" opens /dev/stdin for each record. */
#include "model.h"

static FILE *stream;

static long read_record(void) {
    char record[513] = "";
    if (stream) {
        REQUIRE(fread(record, 512, 1, stream) == 1);
    } else {
        int descriptor = open("/dev/stdin", O_RDONLY);
        REQUIRE(read(descriptor, record, 512) == 512 && close(descriptor) == 0);
    }
    return atol(record);
}

int main(int argc, char **argv) {
    initialize_model(argc, argv);
    if (!is_variant("reopened")) REQUIRE(stream = fopen("/dev/stdin", "r"));
    if (is_variant("closed")) REQUIRE(close(0) == 0);
    value = read_record();
    for (restore_model(); step < 40; step++) {
        checkpoint_model();
        value += read_record();
    }
    printf("%.0f\n", value);
    MPI_Finalize();
    return respare_finalize() < 0;
}
