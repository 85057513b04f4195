void compute_sum(int queries_rank_first, int *total);

int total;

__attribute__((constructor)) static void initialize_plugin(void) { compute_sum(QUERIES_RANK_FIRST, &total); }
