/* Makes the calls in its arguments, five words each: the call, a descriptor number or a path, two
 * operands, and the value of the bytes that it writes. */
#include <assert.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argument_count, char **arguments) {
    static char bytes[1 << 20];
    for (int index = 1; index + 4 < argument_count; index += 5) {
        char **words = arguments + index;
        int descriptor = 10 + atoi(words[1]), number = atoi(words[4]);
        long offset = atol(words[2]), length = atol(words[3]);
        if (strcmp(words[0], "open") == 0) {
            int flags = *words[3] == 'w' ? O_TRUNC : *words[3] == 'a' ? O_APPEND : 0;
            int opened = open(words[2], O_RDWR | O_CREAT | flags, 0666);
            assert(opened >= 0 && dup2(opened, descriptor) == descriptor && close(opened) == 0);
        } else if (strcmp(words[0], "write") == 0) {
            memset(bytes, number, length);
            assert(lseek(descriptor, offset, SEEK_SET) == offset && write(descriptor, bytes, length) == length);
        } else if (strcmp(words[0], "truncate") == 0) {
            assert(ftruncate(descriptor, offset) == 0);
        } else if (strcmp(words[0], "close") == 0) {
            assert(close(descriptor) == 0);
        } else if (strcmp(words[0], "rename") == 0) {
            assert(rename(words[1], words[2]) == 0);
        } else if (strcmp(words[0], "link") == 0) {
            assert(symlink(words[2], words[1]) == 0);
        } else {
            assert(unlink(words[1]) == 0);
        }
    }
    return 0;
}
