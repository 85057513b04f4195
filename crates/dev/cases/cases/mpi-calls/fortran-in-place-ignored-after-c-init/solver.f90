subroutine initialize_mpi() bind(c)
  integer :: error_code
  call MPI_Init(error_code)
end subroutine

subroutine print_global_sum() bind(c)
  implicit none
  include 'mpif.h'
  integer :: rank, error_code
  real(8) :: total
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  total = rank + 1
  call MPI_Allreduce(MPI_IN_PLACE, total, 1, MPI_DOUBLE_PRECISION, MPI_SUM, MPI_COMM_WORLD, error_code)
  if (rank == 0) print '(a, f3.1)', 'total=', total
end subroutine
