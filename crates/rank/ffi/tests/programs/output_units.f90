! Holds Fortran units of every access method open across steps. Its initialization ignores a restore.
program output_units
  use respare
  implicit none
  integer :: step, first_step, stream_unit, factor, value
  character(len=8) :: rank, text

  call get_environment_variable('RESPARE_RANK', rank)
  first_step = 0
  if (respare_init() < 0) error stop
  if (respare_restore(first_step) < 0) error stop
  open (10, file='input', status='old')
  read (10, *) factor
  open (11, file='unknown-'//trim(rank))
  open (12, file='new-'//trim(rank), status='new')
  open (13, file='appended-'//trim(rank), position='append')
  open (14, file='unformatted-'//trim(rank), form='unformatted', status='replace')
  open (15, file='direct-'//trim(rank), access='direct', recl=4096, status='replace')
  open (newunit=stream_unit, file='stream-'//trim(rank), access='stream', status='replace')
  write (12, *) 'header'
  write (13, *) 'header'
  print *, 'initialized ', rank

  do step = first_step, 99
    if (respare_checkpoint(step) < 0) error stop
    write (11, *) step*factor
    write (12, '(i4)', advance='no') step
    if (mod(step, 7) == 0) write (12, *)
    write (text, '(i8)') step
    write (13, *) text
    write (14) step, rank
    if (step > 0) read (15, rec=mod((step - 1)*37, 100) + 1) value
    if (step > 0 .and. value /= step - 1) error stop 'the previous record has changed'
    write (15, rec=mod(step*37, 100) + 1) step
    write (stream_unit) step
    open (20, file='rewritten-'//trim(rank), status='replace')
    write (20, *) step
    close (20)
    open (21, file='scratch-'//trim(rank))
    close (21, status='delete')
    write (*, '(i4,a)', advance='no') step, rank
  end do
  if (respare_finalize() < 0) error stop
end program
