! An MPI program that registers its state with respare. It writes its log by relative path, and
! closes it before each checkpoint call, as a snapshot of regions requires.
program registered_arrays
  use lattice
  use respare
  implicit none
  integer :: first_step, step, status, log_unit

  call create_lattice()
  if (rank == 0) print "(i0, a, i0, a)", rank_count, " ranks of ", size(cells), " cells"

  first_step = 0
  call check_status(respare_init())
  call check_status(respare_protect("cells", cells))
  call check_status(respare_protect("global_maximum", global_maximum))
  status = respare_restore(first_step)
  call check_status(status)
  if (status == 0) call set_initial_state()
  call print_initialization_time()

  do step = first_step, step_count - 1
    call check_status(respare_checkpoint(step))
    call advance_lattice()
    if (rank == 0) then
      open (newunit=log_unit, file="log.txt", position="append")
      write (log_unit, *) step, global_maximum
      close (log_unit)
    end if
    if (rank == 0 .and. mod(step, 20) == 0) print *, "step", step, "maximum", global_maximum
  end do

  call finish_lattice()
  call check_status(respare_finalize())

contains

  subroutine check_status(status)
    integer, intent(in) :: status
    if (status < 0) call respare_abort(1, respare_get_error_message())
  end subroutine

end program
