! Sends a message around a ring in each step. With the argument "unreceived" it crosses the
! checkpoint call.
program message_patterns
  use respare
  implicit none
  include 'mpif.h'
  integer :: rank, rank_count, error, status, step, first_step = 0, input, requests(2)
  character(16) :: kind
  call MPI_Init(error)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, error)
  call get_command_argument(1, kind)
  status = respare_init()
  status = respare_restore(first_step)
  do step = first_step, 99
    if (kind == "none") status = respare_checkpoint(step)
    call MPI_Isend(rank, 1, MPI_INTEGER, mod(rank + 1, rank_count), 0, MPI_COMM_WORLD, requests(1), error)
    if (kind /= "none") status = respare_checkpoint(step)
    call MPI_Irecv(input, 1, MPI_INTEGER, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, requests(2), error)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
  end do
  call MPI_Finalize(error)
  status = respare_finalize()
end program
