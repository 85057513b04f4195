! Rank 0 prints to stdout and stderr in each step. With the argument "abort", rank 1 then calls MPI_Abort.
program model
    use mpi
    use iso_fortran_env, only: error_unit
    implicit none
    integer, parameter :: step_count = 2, error_code = 3
    integer :: rank, step, status
    character(16) :: ending

    call get_command_argument(1, ending)
    call MPI_Init(status)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, status)
    do step = 1, step_count
        if (rank == 0) write (*, '(a, i0)') 'step ', step
        if (rank == 0) write (error_unit, '(a, i0)') 'warning ', step
        call MPI_Barrier(MPI_COMM_WORLD, status)
    end do
    if (rank == 1 .and. ending == 'abort') call MPI_Abort(MPI_COMM_WORLD, error_code, status)
    call MPI_Barrier(MPI_COMM_WORLD, status)
    call MPI_Finalize(status)
end program
