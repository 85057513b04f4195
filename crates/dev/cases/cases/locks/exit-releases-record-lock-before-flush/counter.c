/* Increments the file `counter` under a POSIX lock, which it keeps until it has exited. With an argument, it calls fclose. */
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int count;
    FILE *file = fopen("counter", "r+");
    if (!file || lockf(fileno(file), F_LOCK, 0) || fscanf(file, "%d", &count) != 1) return 2;
    rewind(file);
    fprintf(file, "%08d\n", count + 1);
    return argc > 1 && fclose(file);
}
