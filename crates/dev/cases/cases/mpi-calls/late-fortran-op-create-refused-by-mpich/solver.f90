subroutine add_integers(input, output, length, datatype)
  integer :: length, datatype, input(length), output(length)
  output = input + output
end subroutine

subroutine print_global_sum() bind(c)
  implicit none
  include 'mpif.h'
  external :: add_integers
  integer :: rank, total, operation, error_code
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  call MPI_Op_create(add_integers, .true., operation, error_code)
  call MPI_Allreduce(rank + 1, total, 1, MPI_INTEGER, operation, MPI_COMM_WORLD, error_code)
  if (rank == 0) print '(a, i0)', 'total=', total
end subroutine
