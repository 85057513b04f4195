! Prints MPI_APPNUM as MPI_Comm_get_attr and MPI_Attr_get return it.
program model
  use mpi
  use respare
  implicit none
  integer(MPI_ADDRESS_KIND) :: address_value = -1
  integer :: integer_value = -1, status
  logical :: is_set
  call MPI_Init(status)
  call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, address_value, is_set, status)
  call MPI_Attr_get(MPI_COMM_WORLD, MPI_APPNUM, integer_value, is_set, status)
  if (respare_init() /= 0) error stop
  print '(i0, 1x, i0)', address_value, integer_value
  call MPI_Finalize(status)
  if (respare_finalize() /= 0) error stop
end program
