#include <stdio.h>

__attribute__((constructor)) static void print_banner(void) { fprintf(stderr, "library version %d\n", 1); }
