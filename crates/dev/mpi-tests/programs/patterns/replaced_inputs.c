/* At every cut, the rank holds an input in $FILE_DIRECTORY open that it has just replaced. */
#include "patterns.h"

static void run_replaced(void) {
    int input = -1;
    FOR_EACH_STEP {
        char text[4] = {0};
        CHECK(!STEP || read(input, text, 3) == 3);
        CHECK(!STEP || (!strcmp(text, "old") && !close(input)));
        const char *path = format_text("%s/replaced-%d", getenv("FILE_DIRECTORY"), STEP);
        input = open_file(path, O_RDONLY);
        CHECK(!unlink(path));
        int output = open_file(path, O_WRONLY | O_CREAT);
        write_text(output, "new");
        close(output);
    }
}

int main(int argc, char **argv) {
    ADD_PATTERN(replaced);
    return run_patterns(argc, argv);
}
