! Depends on the POS and NEXTREC that libgfortran keeps for each unit.
program output_unit_positions
  use respare
  implicit none
  integer :: step, first_step, position, length
  character(len=8) :: rank

  call get_environment_variable('RESPARE_RANK', rank)
  first_step = 0
  if (respare_init() < 0) error stop
  if (respare_restore(first_step) < 0) error stop
  open (11, file='text-'//trim(rank), access='stream', form='formatted', action='write')
  open (12, file='binary-'//trim(rank), access='stream')
  open (13, file='direct-'//trim(rank), access='direct', recl=8)
  open (14, file='direct-text-'//trim(rank), access='direct', recl=8, form='formatted')
  open (15, file='partial-'//trim(rank), access='stream', form='formatted')
  write (11, *) 'header'
  do step = first_step, 99
    if (respare_checkpoint(step) < 0) error stop
    inquire (11, pos=position)
    write (11, *) step, position
    inquire (12, pos=position, size=length)
    write (12) step, position, length
    inquire (13, nextrec=position)
    write (13, rec=position) step, position
    inquire (14, nextrec=position)
    write (14, '(i8)', rec=position) step
    write (15, '(i4)', advance='no') step
    if (mod(step, 7) == 1) write (15, *)
    print *, step
  end do
  if (respare_finalize() < 0) error stop
end program
