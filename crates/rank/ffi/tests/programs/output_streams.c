/* Prints in every way that can reach stdout. argv[1] is the number of calls per printing step. */
#include "output_common.h"

int main(int argument_count, char **arguments) {
    CHECK(argument_count == 2);
    long stride = atol(arguments[1]);
    printf("start;");
    long step = start_rank();
    printf("rank %d\n", rank);
    for (; step < STEP_COUNT * stride; step++) {
        CHECK(respare_checkpoint(step) >= 0);
        if (step % stride) continue;
        const char *text = format("%ld:%d;", step / stride, rank);
        switch ((step / stride + rank) % 5) {
        case 0: fputs(text, stdout); break;
        case 1: write_text("/dev/stdout", "w", text); break;
        case 2: CHECK(system(format("printf '%s'", text)) == 0); break;
        case 3: CHECK(write(STDOUT_FILENO, "", 1) == 1); break;
        }
        for (int index = 0; step / stride == 50 && index < 300000; index++) fputs(text, stdout);
    }
    return respare_finalize();
}
