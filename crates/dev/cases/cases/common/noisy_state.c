/* Usage: noisy_state STATE_MIB NOISE_BITS CONTROL_DIRECTORY. An unmodified MPI program whose state appears once
   CONTROL_DIRECTORY/grow exists. Each step checks every word, and gives it new random NOISE_BITS. The program ends at
   SIGUSR1, or once CONTROL_DIRECTORY/finish exists. */
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { GROW = 1, FINISH = 2, SIGNAL = 4, WRONG_WORD = 8, STEP_MICROSECONDS = 50000 };

static volatile sig_atomic_t has_signal;

static void record_signal(int number) { has_signal = 1; }

static uint64_t compute_word(uint64_t index, uint64_t step, int rank, int noise_bits) {
    uint64_t word = (index + (step << 32) + ((uint64_t)rank << 56)) * 0x9e3779b97f4a7c15;
    word = (word ^ word >> 29) * 0xbf58476d1ce4e5b9;
    return (word ^ word >> 32) >> (64 - noise_bits);
}

static int has_file(const char *directory, const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", directory, name);
    return access(path, F_OK) == 0;
}

int main(int argc, char **argv) {
    int rank, noise_bits = atoi(argv[2]), flags = 0;
    size_t final_count = atol(argv[1]) << 17, word_count = 0;
    uint64_t *words = malloc(8 * final_count);
    signal(SIGUSR1, record_signal);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (uint64_t step = 0; flags <= GROW; step++) {
        for (size_t index = 0; index < word_count; index++)
            if (words[index] != compute_word(index, step, rank, noise_bits)) flags |= WRONG_WORD;
        if (flags & GROW) word_count = final_count;
        for (size_t index = 0; index < word_count; index++) words[index] = compute_word(index, step + 1, rank, noise_bits);
        usleep(STEP_MICROSECONDS);
        flags |= GROW * has_file(argv[3], "grow") | FINISH * has_file(argv[3], "finish") | SIGNAL * has_signal;
        MPI_Allreduce(MPI_IN_PLACE, &flags, 1, MPI_INT, MPI_BOR, MPI_COMM_WORLD);
    }
    if (rank == 0) puts(flags & WRONG_WORD ? "wrong word" : flags & SIGNAL ? "stopped" : "finished");
    return MPI_Finalize();
}
