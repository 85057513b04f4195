/* A serial library defines the MPI functions that it uses. No other object binds to them. */
int MPI_Waitall(void) { return 0; }
