! I/O patterns in Fortran. Every rank runs all of them, with its own files.
program units
  use iso_fortran_env, only: error_unit, output_unit, int64
  use iso_c_binding, only: c_int
  use mpi
  implicit none
  interface
    integer(c_int) function usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end function
  end interface
  integer, parameter :: step_count = 48
  character(12), parameter :: forms(2) = ['formatted  ', 'unformatted']
  character(12), parameter :: accesses(3) = ['sequential', 'stream    ', 'direct    ']
  character(12), parameter :: habits(5) = ['held    ', 'flushed ', 'late    ', 'reopened', 'scratch ']
  integer :: table_units(size(forms), size(accesses), size(habits))
  integer :: rank, step, error, form, access, habit, number, position, unit
  integer :: status_unit, backspace_unit, line_unit, input_unit, cyclic_unit, namelist_unit
  integer(int64) :: digest = 1
  real :: random_value
  character(4096) :: throttle_path
  namelist /state/ step, digest

  call MPI_Init(error)
  write (error_unit, '(a)') 'program started'
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
  call get_environment_variable('THROTTLE_FILE', throttle_path)
  call random_init(repeatable=.true., image_distinct=.false.)
  open (newunit=status_unit, file=get_name('status'), status='new')
  open (newunit=backspace_unit, file=get_name('backspace'), status='replace')
  open (newunit=line_unit, file=get_name('nonadvancing'))
  open (newunit=namelist_unit, file=get_name('namelist'))
  open (newunit=input_unit, file='input', action='read')
  open (newunit=cyclic_unit, file='parameters', status='old')
  if (rank == 1) open (output_unit, file='redirected')

  do step = 1, step_count
    do form = 1, size(forms)
      do access = 1, size(accesses)
        do habit = 1, size(habits)
          call write_table_entry(table_units(form, access, habit))
        end do
      end do
    end do
    inquire (file=get_name('status'), number=number)
    if (number /= status_unit) error stop 'INQUIRE does not find an open file'
    rewind (status_unit)
    write (status_unit, *) step
    write (backspace_unit, *) step, digest
    if (mod(step, 3) == 0) backspace (backspace_unit)
    if (mod(step, 9) == 0) endfile (backspace_unit)
    if (mod(step, 9) == 0) backspace (backspace_unit)
    write (line_unit, '(i3)', advance='no') step
    write (namelist_unit, nml=state)
    write (20 + rank, *) step
    open (newunit=unit, file=get_name('deleted'), status='new')
    write (unit, *) step
    do position = 1, 16
      read (input_unit, *) number
      call record_number(number)
    end do
    if (mod(step, 5) == 0) rewind (cyclic_unit)
    read (cyclic_unit, *) number
    if (rank == 0) read (*, *) number
    call record_number(number)
    call random_number(random_value)
    call record_number(int(random_value * 1e6))
    print '(a, 2i3, i12)', 'rank and step', rank, step, digest
    call delay_rank()
    call MPI_Barrier(MPI_COMM_WORLD, error)
    close (unit, status='delete')
  end do
  call MPI_Finalize(error)

contains
  function get_name(prefix) result(name)
    character(*), intent(in) :: prefix
    character(64) :: name
    write (name, '(a, a, i0)') prefix, '-', rank
  end function

  subroutine record_number(value)
    integer, intent(in) :: value
    digest = mod(digest * 31 + value, 1000000007_int64)
  end subroutine

  subroutine delay_rank()
    integer :: count
    logical :: is_throttled
    do count = 0, step**3 / 100
      inquire (file=throttle_path, exist=is_throttled)
      if (is_throttled) error = usleep(2000)
    end do
  end subroutine

  subroutine write_table_entry(unit)
    integer, intent(inout) :: unit
    character(64) :: name
    logical :: is_direct, is_formatted
    integer :: first_step
    name = get_name(trim(forms(form))//'-'//trim(accesses(access))//'-'//trim(habits(habit)))
    is_direct = accesses(access) == 'direct'
    is_formatted = forms(form) == 'formatted'
    first_step = merge(3, 1, habits(habit) == 'late')
    if (step < first_step) return
    if (step == first_step .or. habits(habit) == 'reopened') then
      if (habits(habit) == 'scratch' .and. is_direct) then
        open (newunit=unit, status='scratch', form=forms(form), access='direct', recl=12)
      else if (habits(habit) == 'scratch') then
        open (newunit=unit, status='scratch', form=forms(form), access=accesses(access))
      else if (is_direct) then
        open (newunit=unit, file=name, form=forms(form), access='direct', recl=12)
      else
        open (newunit=unit, file=name, form=forms(form), access=accesses(access), position='append')
      end if
    end if
    if (is_direct .and. is_formatted) write (unit, '(i12)', rec=step) digest
    if (is_direct .and. .not. is_formatted) write (unit, rec=step) digest
    if (.not. is_direct .and. is_formatted) write (unit, '(i12)') digest
    if (.not. is_direct .and. .not. is_formatted) write (unit) digest
    position = 0
    if (is_direct) inquire (unit, nextrec=position)
    if (accesses(access) == 'stream') inquire (unit, pos=position)
    call record_number(position)
    if (habits(habit) == 'flushed') flush (unit)
    if (habits(habit) == 'reopened') close (unit)
    if (habits(habit) == 'scratch' .and. step == step_count) call read_scratch(unit, is_direct, is_formatted)
  end subroutine

  subroutine read_scratch(unit, is_direct, is_formatted)
    integer, intent(in) :: unit
    logical, intent(in) :: is_direct, is_formatted
    integer :: index
    integer(int64) :: value
    if (.not. is_direct) rewind (unit)
    do index = 1, step_count
      if (is_direct .and. is_formatted) read (unit, '(i12)', rec=index) value
      if (is_direct .and. .not. is_formatted) read (unit, rec=index) value
      if (.not. is_direct .and. is_formatted) read (unit, '(i12)') value
      if (.not. is_direct .and. .not. is_formatted) read (unit) value
      call record_number(int(value))
    end do
  end subroutine
end program
