/* Makes file_operations.c a plain program with one process, for the reference run. */
#define MPI_Init(argc, argv) ((void)0)
#define MPI_Comm_rank(communicator, rank) (*(rank) = 0)
#define MPI_Barrier(communicator) ((void)0)
#define MPI_Bcast(buffer, count, type, root, communicator) ((void)0)
#define MPI_Abort(communicator, status) exit(status)
#define MPI_Finalize() 0
