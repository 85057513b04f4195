/* Prints one sum per step, and executes the actions in its arguments at step 3. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "gate.h"

static int output_descriptor = STDOUT_FILENO;

/* Returns a negative number if an action fails. */
static int execute_actions(char **words) {
    char bytes[4];
    int result = 0;
    while (*words && result >= 0) {
        const char *action = *words++;
        if (!strcmp(action, "rename")) result = rename(words[0], words[1]), words += 2;
        else if (!strcmp(action, "mkdir")) result = mkdir(*words++, 0777);
        else if (!strcmp(action, "chdir")) result = chdir(*words++);
        else if (!strcmp(action, "unlink")) result = unlink(*words++);
        else if (!strcmp(action, "create")) result = output_descriptor = open(*words++, O_WRONLY | O_CREAT | O_EXCL, 0666);
        else if (!strcmp(action, "move-stdout")) result = (output_descriptor = dup(STDOUT_FILENO)) | close(STDOUT_FILENO);
        else if (!strcmp(action, "consume-input")) result = read(7, bytes, sizeof bytes) < 0 ? -1 : close(7);
        else result = -1;
    }
    return result;
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    for (int step = 0, sum; step < 150; step++) {
        wait_at_gate(step);
        char line[32];
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        if (write(output_descriptor, line, sprintf(line, "sum %d\n", sum)) < 0) return 1;
        if (step == 3 && execute_actions(argv + 1) < 0) return perror("action"), 1;
        usleep(20000);
    }
    return MPI_Finalize();
}
