! Writes to units that have no OPEN statement, so no file is open at the first checkpoint call.
program output_implicit_units
  use respare
  implicit none
  integer :: step, first_step, rank
  character(len=8) :: text

  call get_environment_variable('RESPARE_RANK', text)
  read (text, *) rank
  first_step = 0
  if (respare_init() < 0) error stop
  if (respare_restore(first_step) < 0) error stop
  do step = first_step, 99
    if (respare_checkpoint(step) < 0) error stop
    write (30 + rank, *) step
    write (40 + rank) step
    if (mod(step, 50) == 0) write (50 + rank, *) step
  end do
  if (respare_finalize() < 0) error stop
end program
