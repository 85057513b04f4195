program model
  implicit none
  include 'mpif.h'
  integer :: info, rank, code
  logical :: is_early, has_value
  character(16) :: value

  is_early = command_argument_count() == 0
  if (.not. is_early) call MPI_Init(code)
  call MPI_Info_create(info, code)
  call MPI_Info_set(info, 'cb_nodes', '4', code)
  if (is_early) call MPI_Init(code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, code)
  call MPI_Info_get(info, 'cb_nodes', len(value), value, has_value, code)
  if (rank == 0) print *, has_value, trim(value)
  call MPI_Info_free(info, code)
  call MPI_Finalize(code)
end program
