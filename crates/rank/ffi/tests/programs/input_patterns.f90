! Reads and prints one 8-byte record per step. Arguments: an access method and a pattern.
program input_patterns
  use respare
  implicit none
  integer :: step, first_step, index, status, position
  character(len=16) :: access, pattern
  character(len=7) :: record
  logical :: is_open

  call get_command_argument(1, access)
  call get_command_argument(2, pattern)
  first_step = 0
  is_open = .false.
  if (respare_init() < 0) stop 1
  if (respare_restore(first_step) < 0) stop 1
  if (pattern(1:4) /= 'lazy') call open_input()
  if (pattern == 'header' .or. pattern == 'idle') read (10, '(a)') record
  if (pattern == 'counted') call read_to_end()

  do step = first_step, 59
    if (respare_checkpoint(step) < 0) stop 1
    if (.not. is_open) call open_input()
    if (step == first_step .and. (pattern == 'skip' .or. pattern == 'lazy-skip')) then
      do index = 1, step
        read (10, '(a)') record
      end do
    end if
    if (pattern == 'lazy-rewind' .or. (pattern == 'counted' .and. step == 0)) rewind (10)
    if (pattern == 'end' .and. step == 5) call read_to_end()
    ! The first BACKSPACE after the end of the file only moves before the end-of-file record.
    if (pattern == 'end' .and. step == 30) backspace (10)
    if (pattern == 'end' .and. step >= 30) backspace (10)
    if (pattern == 'idle' .or. (pattern == 'end' .and. step >= 5 .and. step < 30)) cycle
    if (access == 'direct') then
      read (10, '(a7)', rec=step/10 + 1) record
    else if (pattern == 'position') then
      inquire (10, pos=position)
      print *, position
      read (10, '(a)', pos=1) record
    else
      read (10, '(a)') record
    end if
    print '(a)', record
  end do
  print *, step
  if (respare_finalize() < 0) stop 1

contains

  subroutine open_input()
    if (access == 'direct') then
      open (10, file='forcing', access='direct', form='formatted', recl=8, status='old')
    else if (access == 'default') then
      open (10, file='forcing')
    else
      open (10, file='forcing', access=access, form='formatted', action='read')
    end if
    is_open = .true.
  end subroutine

  subroutine read_to_end()
    status = 0
    do while (status == 0)
      read (10, '(a)', iostat=status)
    end do
  end subroutine
end program
