! Appends one line to `log`, and waits until the file that the first argument names exists.
program model
    use, intrinsic :: iso_fortran_env, only: error_unit
    use mpi
    implicit none
    character(len=4096) :: release_path
    integer :: error_code, log_unit
    logical :: is_released

    call MPI_Init(error_code)
    call get_command_argument(1, release_path)
    open (newunit=log_unit, file='log', position='append')
    write (log_unit, '(i0)') 11
    close (log_unit)
    write (error_unit, '(a)') 'await 1'
    flush (error_unit)
    do
        inquire (file=trim(release_path), exist=is_released)
        if (is_released) exit
        call MPI_Barrier(MPI_COMM_WORLD, error_code)
        call sleep(1)
    end do
    call MPI_Finalize(error_code)
end program model
