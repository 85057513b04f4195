#include <fcntl.h>
#include <respare.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
    char records[9] = "";
    if (respare_init() < 0) return 1;
    for (int index = 0; index < 2; index++) {
        int descriptor = getenv("CONTROL") ? dup(STDIN_FILENO) : open("/dev/stdin", O_RDONLY);
        if (read(descriptor, records + 4 * index, 4) <= 0 || close(descriptor)) return 1;
    }
    if (close(STDIN_FILENO) || open("/dev/null", O_RDONLY) != STDIN_FILENO || respare_checkpoint(0) < 0) return 1;
    puts(records);
    return respare_finalize() < 0;
}
