! Creates a ring topology. With an argument, its edges have weights.
program model
  use mpi_f08
  implicit none
  type(MPI_Comm) :: ring
  integer :: rank, source_count, destination_count
  logical :: is_weighted
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  if (command_argument_count() > 0) then
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [1 - rank], [1], 1, [1 - rank], [1], &
                                        MPI_INFO_NULL, .false., ring)
  else
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [1 - rank], MPI_UNWEIGHTED, 1, [1 - rank], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., ring)
  end if
  call MPI_Dist_graph_neighbors_count(ring, source_count, destination_count, is_weighted)
  if (rank == 0) print *, source_count, destination_count, is_weighted
  call MPI_Finalize()
end program
