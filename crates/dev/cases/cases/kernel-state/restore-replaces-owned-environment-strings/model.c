/* Allocates its own environment, as bash does, and frees it after a restore unless CONTROL is set. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static const char *get_generation(void) { return getenv("RESPARE_GENERATION") ?: "none"; }

/* Returns whether a new process has this one's generation, and starts without an error of the loader. */
static int has_child_same_generation(void) {
    char line[256] = "";
    FILE *child = popen("sh -c 'printf %s \"${RESPARE_GENERATION-none}\"' 2>&1", "r");
    return fgets(line, sizeof line, child) && pclose(child) == 0 && strcmp(line, get_generation()) == 0;
}

int main(int argument_count, char **arguments) {
    int variable_count = 0, is_control = getenv("CONTROL") != NULL;
    int extra_count = argument_count > 1 ? atoi(arguments[1]) : 0;
    MPI_Init(NULL, NULL);
    while (environ[variable_count]) variable_count++;
    char **initial_variables = environ, **variables = calloc(variable_count + extra_count + 1, sizeof *variables);
    for (int index = 0; index < variable_count; index++) variables[index] = strdup(environ[index]);
    for (int index = 0; index < extra_count; index++)
        if (asprintf(&variables[variable_count++], "EXTRA_%d=1", index) < 0) return 1;
    environ = variables;
    for (int awaits_restore = 1; awaits_restore; usleep(2000)) {
        awaits_restore = strcmp(get_generation(), "0") == 0;
        MPI_Allreduce(MPI_IN_PLACE, &awaits_restore, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    printf("has_child_same_generation=%d\n", has_child_same_generation());
    environ = initial_variables;
    for (int index = 0; index < variable_count && !is_control; index++) free(variables[index]);
    return MPI_Finalize();
}
