! Opens a file on first use, with the POSITION in argument 1, and holds it across steps.
! With 'once', it opens the file only in step 0.
program output_late_open
    use, intrinsic :: iso_fortran_env, only: int64
    use respare
    implicit none
    integer(int64) :: step, first_step
    character(16) :: rank, position
    logical :: is_open

    call get_environment_variable('RESPARE_RANK', rank)
    call get_command_argument(1, position)
    if (position == '') position = 'append'
    first_step = 0
    if (respare_init() < 0) error stop
    if (respare_restore(first_step) < 0) error stop
    do step = first_step, 99
        if (respare_checkpoint(step) < 0) error stop
        inquire (20, opened=is_open)
        if (position == 'once' .and. step == 0) open (20, file='late-'//trim(rank))
        if (position /= 'once' .and. .not. is_open) open (20, file='late-'//trim(rank), position=position)
        write (20, *) step
    end do
    if (respare_finalize() < 0) error stop
end program
