! Prints a line on stdout and on stderr in each step.
program model
    use mpi
    use iso_fortran_env, only: error_unit
    implicit none
    integer :: status, step
    call mpi_init(status)
    do step = 1, 3
        print '(a,i0)', 'step=', step
        write (error_unit, '(a,i0)') 'warning=', step
    end do
    call mpi_finalize(status)
end program
