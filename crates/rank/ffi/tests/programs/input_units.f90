! Reads inputs of every sequential kind across steps. Its initialization ignores a restore.
program input_units
  use respare
  implicit none
  integer :: step, first_step, stream_unit, index, values(3)
  character(len=7) :: rank, texts(4)
  character(len=4) :: record

  call get_environment_variable('RESPARE_RANK', rank)
  first_step = 0
  if (respare_init() < 0) error stop
  if (respare_restore(first_step) < 0) error stop
  open (10, file='forcing', status='old', action='read')
  open (11, file='default-'//trim(rank), status='old')
  open (12, file='../absolute', status='old')
  open (13, file='records', form='unformatted', action='read')
  open (14, file='positioned', access='stream', action='read')
  open (newunit=stream_unit, file='stream', access='stream', action='read')
  read (10, *) values(1)
  read (13) record

  do step = first_step, 99
    if (respare_checkpoint(step) < 0) error stop
    do index = 1, 50
      read (10, *) values(1)
      read (11, '(i7)') values(2)
      read (12, *) values(3)
      read (stream_unit) texts(1)
    end do
    read (13) record
    read (14, pos=1) texts(2:4)
    print *, values, record, texts
  end do
  if (respare_finalize() < 0) error stop
end program
