! One program for the three Fortran interfaces: -DMPIF_H, -DUSE_MPI or -DUSE_MPI_F08. It calls every
! kind of binding that uses a sentinel, a callback or a private part of some MPI library.
#ifdef USE_MPI_F08
#define HANDLE(kind) type(kind)
#define STATUS(name) type(MPI_Status) :: name
#define STATUSES(name, count) type(MPI_Status) :: name(count)
#define FIELD(status, name) status%name
#else
#define HANDLE(kind) integer
#define STATUS(name) integer :: name(MPI_STATUS_SIZE)
#define STATUSES(name, count) integer :: name(MPI_STATUS_SIZE, count)
#define FIELD(status, name) status(name)
#endif

module model
#if defined(USE_MPI_F08)
  use mpi_f08
#elif defined(USE_MPI)
  use mpi
#endif
  use iso_c_binding
  use iso_fortran_env
  implicit none
#ifdef MPIF_H
  include 'mpif.h'
#endif
  integer, parameter :: address = MPI_ADDRESS_KIND
  integer :: rank, rank_count, left, right, step, error
  integer(int64) :: digest = 1
  HANDLE(MPI_Comm) :: ring
  HANDLE(MPI_Datatype) :: pair
  interface
    subroutine usleep(microseconds) bind(c)
      import :: c_int
      integer(c_int), value :: microseconds
    end subroutine
    integer(c_int) function check_access(path, mode) bind(c, name='access')
      import :: c_int, c_char
      character(kind=c_char) :: path(*)
      integer(c_int), value :: mode
    end function
  end interface
contains
  subroutine record_values(values)
    integer, intent(in) :: values(:)
    integer :: index
    do index = 1, size(values)
      digest = modulo(digest * 48271 + values(index), 2147483647_int64)
    end do
  end subroutine

  subroutine check_condition(condition, name)
    logical, intent(in) :: condition
    character(*), intent(in) :: name
    if (condition) return
    write (error_unit, *) 'step', step, 'failed the check of ', name
    call MPI_Abort(MPI_COMM_WORLD, 1, error)
  end subroutine

  subroutine fill_values(values)
    integer, intent(out) :: values(:)
    integer :: index
    values = [(int(modulo(digest, 997_int64)) + index + rank, index = 1, size(values))]
  end subroutine

  subroutine delay_rank()
    character(4096) :: path
    integer :: count
    call get_environment_variable('THROTTLE_FILE', path)
    do count = 0, step * step / 2
      if (check_access(trim(path) // c_null_char, 0) == 0) call usleep(1000)
    end do
  end subroutine

  subroutine compose_maps(input, output, count, datatype)
    integer :: count
    HANDLE(MPI_Datatype) :: datatype
#ifdef USE_MPI_F08
    type(c_ptr), value :: input, output
    integer, pointer :: first(:, :), second(:, :)
    call c_f_pointer(input, first, [2, count])
    call c_f_pointer(output, second, [2, count])
#else
    integer :: input(2, count), output(2, count)
#define first input
#define second output
#endif
    call check_condition(datatype == pair, 'the datatype of a user operation')
    second(2, :) = modulo(second(2, :) + second(1, :) * first(2, :), 9973)
    second(1, :) = modulo(second(1, :) * first(1, :), 9973)
  end subroutine

  subroutine copy_attribute(communicator, keyval, state, input, output, flag, code)
    HANDLE(MPI_Comm) :: communicator
    integer :: keyval, code
    integer(address) :: state, input, output
    logical :: flag
    call check_condition(communicator == ring, 'the communicator of a copy callback')
    output = input + state
    flag = .true.
    code = MPI_SUCCESS
  end subroutine

  subroutine delete_attribute(communicator, keyval, value, state, code)
    HANDLE(MPI_Comm) :: communicator
    integer :: keyval, code
    integer(address) :: value, state
    call record_values([int(value), int(state)])
    code = MPI_SUCCESS
  end subroutine

  subroutine handle_error(communicator, code)
    HANDLE(MPI_Comm) :: communicator
    integer :: code, class
    call check_condition(communicator == ring, 'the communicator of an error handler')
    call MPI_Error_class(code, class, error)
    call record_values([class])
  end subroutine

  subroutine query_request(state, status, code)
    integer(address) :: state
    STATUS(status)
    integer :: code
    call MPI_Status_set_cancelled(status, .false., code)
    call MPI_Status_set_elements(status, MPI_INTEGER, int(state), code)
  end subroutine

  subroutine free_request(state, code)
    integer(address) :: state
    integer :: code
    call record_values([int(state)])
    code = MPI_SUCCESS
  end subroutine

  subroutine cancel_request(state, is_complete, code)
    integer(address) :: state
    logical :: is_complete
    integer :: code
    code = MPI_SUCCESS
  end subroutine

  subroutine exchange_messages()
    integer, asynchronous :: outgoing(8), incoming(8)
    integer :: index, count, indices(2), done_count
    integer(address), save :: state = 3
    logical :: flag
    HANDLE(MPI_Request) :: requests(2)
    STATUS(status)
    STATUSES(statuses, 2)
    call fill_values(outgoing)
    call MPI_Irecv(incoming, 8, MPI_INTEGER, left, step, ring, requests(1), error)
    call MPI_Isend(outgoing, 8, MPI_INTEGER, right, step, ring, requests(2), error)
    call delay_rank()
    done_count = 0
    do while (any([requests(1) /= MPI_REQUEST_NULL, requests(2) /= MPI_REQUEST_NULL]))
      select case (modulo(step, 8))
      case (0); call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE, error)
      case (1); call MPI_Testall(2, requests, flag, statuses, error)
      case (2); call MPI_Waitany(2, requests, index, status, error)
      case (3); call MPI_Testany(2, requests, index, flag, MPI_STATUS_IGNORE, error)
      case (4); call MPI_Waitsome(2, requests, count, indices, statuses, error)
      case (5); call MPI_Testsome(2, requests, count, indices, MPI_STATUSES_IGNORE, error)
      case (6); call MPI_Wait(requests(1), status, error); call MPI_Wait(requests(2), MPI_STATUS_IGNORE, error)
      case (7); call MPI_Test(requests(1), flag, MPI_STATUS_IGNORE, error); call MPI_Test(requests(2), flag, status, error)
      end select
      if (modulo(step, 8) == 2) done_count = done_count + index
      if (modulo(step, 8) == 4) done_count = done_count + sum(indices(:count))
    end do
    if (modulo(step, 8) == 6) call record_values([FIELD(status, MPI_SOURCE), FIELD(status, MPI_TAG)])
    call record_values([incoming, done_count])

    call MPI_Send_init(outgoing, 2, pair, left, 0, ring, requests(1), error)
    call MPI_Startall(1, requests, error)
    call MPI_Recv(incoming, 2, pair, right, 0, ring, MPI_STATUS_IGNORE, error)
    call MPI_Wait(requests(1), status, error)
    call MPI_Request_free(requests(1), error)
    call check_condition(requests(1) == MPI_REQUEST_NULL, 'a freed request')
    call MPI_Grequest_start(query_request, free_request, cancel_request, state, requests(1), error)
    call MPI_Grequest_complete(requests(1), error)
    call MPI_Wait(requests(1), status, error)
    call MPI_Get_count(status, MPI_INTEGER, count, error)
    call record_values([incoming, count])
  end subroutine

  subroutine call_collectives(composition)
    HANDLE(MPI_Op) :: composition
    integer, asynchronous :: outgoing(16), incoming(16, 5)
    integer :: counts(rank_count), offsets(rank_count), byte_offsets(rank_count), index
    integer(address) :: addresses(1)
    HANDLE(MPI_Datatype) :: types(rank_count), absolute
    HANDLE(MPI_Request) :: requests(5)
    call fill_values(outgoing)
    counts = 2
    offsets = [(3 * index, index = 0, rank_count - 1)]
    byte_offsets = 4 * offsets
    types = MPI_INTEGER
    incoming = 0
    call MPI_Iallgatherv(outgoing, 2, MPI_INTEGER, incoming(:, 1), counts, offsets, MPI_INTEGER, ring, requests(1), error)
    call MPI_Ialltoallv(outgoing, counts, offsets, MPI_INTEGER, incoming(:, 2), counts, offsets, MPI_INTEGER, ring, &
                        requests(2), error)
    call MPI_Ireduce_scatter(outgoing, incoming(:, 3), counts, MPI_INTEGER, MPI_SUM, ring, requests(3), error)
    call MPI_Igatherv(outgoing, 2, MPI_INTEGER, incoming(:, 4), counts, offsets, MPI_INTEGER, 1, ring, requests(4), error)
    call MPI_Iscatterv(outgoing, counts, offsets, MPI_INTEGER, incoming(:, 5), 2, MPI_INTEGER, 0, ring, requests(5), error)
    call delay_rank()
    call MPI_Waitall(5, requests, MPI_STATUSES_IGNORE, error)
    call record_values([incoming])
    call MPI_Alltoallw(outgoing, counts, byte_offsets, types, incoming, counts, byte_offsets, types, ring, error)
    call MPI_Allreduce(MPI_IN_PLACE, outgoing, 8, pair, composition, MPI_COMM_WORLD, error)
    call MPI_Get_address(outgoing(3), addresses(1), error)
    call MPI_Type_create_hindexed(1, [2], addresses, MPI_INTEGER, absolute, error)
    call MPI_Type_commit(absolute, error)
    call fill_values(outgoing(3:4))
    call MPI_Bcast(MPI_BOTTOM, 1, absolute, 1, ring, error)
    call MPI_Type_free(absolute, error)
    call record_values([incoming(:, 1), outgoing])
  end subroutine

  subroutine use_objects(keyval)
    integer :: keyval, sizes(3), length
    integer(address) :: value
    logical :: flag, periods(1)
    character(MPI_MAX_OBJECT_NAME) :: text
    HANDLE(MPI_Comm) :: duplicate
    HANDLE(MPI_Group) :: groups(5)
    HANDLE(MPI_Info) :: info
    HANDLE(MPI_Datatype) :: matched
    call MPI_Comm_dup(ring, duplicate, error)
    call MPI_Comm_group(duplicate, groups(1), error)
    call MPI_Group_incl(groups(1), 2, [1, 0], groups(2), error)
    call MPI_Group_excl(groups(1), 1, [1], groups(3), error)
    call MPI_Group_intersection(groups(2), groups(3), groups(4), error)
    call MPI_Group_difference(groups(2), groups(1), groups(5), error)
    call check_condition(groups(5) == MPI_GROUP_EMPTY, 'an empty group')
    call MPI_Info_create(info, error)
    call MPI_Info_set(info, 'units', 'kelvin', error)
    call delay_rank()
    call MPI_Barrier(duplicate, error)
    call MPI_Group_size(groups(4), sizes(1), error)
    call MPI_Type_match_size(MPI_TYPECLASS_REAL, 8, matched, error)
    call MPI_Type_size(matched, sizes(2), error)
    call MPI_Cart_get(duplicate, 1, sizes(3:3), periods, sizes(1:1), error)
    call MPI_Comm_get_attr(duplicate, keyval, value, flag, error)
    call record_values([sizes, int(value), merge(1, 0, flag .and. periods(1))])
    call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, value, flag, error)
    call check_condition(flag .and. value >= 32767 .and. value <= huge(1), 'MPI_TAG_UB')
    call MPI_Info_get_nthkey(info, 0, text, error)
    call check_condition(text == 'units', 'an info key')
    call MPI_Info_get(info, 'units ', 20, text, flag, error)
    call check_condition(flag .and. text == 'kelvin', 'an info value')
    call MPI_Comm_get_name(ring, text, length, error)
    call check_condition(text(:length) == 'ring', 'a name')
    call MPI_Comm_call_errhandler(ring, MPI_ERR_OTHER, error)
    call MPI_Info_free(info, error)
    do length = 1, 4
      call MPI_Group_free(groups(length), error)
    end do
    call MPI_Comm_free(duplicate, error)
  end subroutine
end module

program interfaces
  use model
  implicit none
  integer :: keyval, provided, values(4)
  integer, asynchronous :: slots(4) = 0
  integer(address) :: state = 11, value
  logical :: flag
  HANDLE(MPI_Op) :: composition
  HANDLE(MPI_Errhandler) :: handler
  HANDLE(MPI_File) :: file
  HANDLE(MPI_Win) :: window
#ifdef USE_MPI
  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, error)
#else
  call MPI_Init(error)
#endif
  write (error_unit, '(a)') 'program started'
  flush (error_unit)
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, error)
  call MPI_Cart_create(MPI_COMM_WORLD, 1, [rank_count], [.true.], .false., ring, error)
  call MPI_Comm_rank(ring, rank, error)
  call MPI_Cart_shift(ring, 0, 1, left, right, error)
  call MPI_Comm_set_name(ring, 'ring', error)
  call MPI_Type_contiguous(2, MPI_INTEGER, pair, error)
  call MPI_Type_commit(pair, error)
  call MPI_Op_create(compose_maps, .false., composition, error)
  call MPI_File_open(MPI_COMM_WORLD, 'records', MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file, error)
  call MPI_Win_create(slots, 16_address, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window, error)
  call MPI_Comm_create_keyval(copy_attribute, delete_attribute, keyval, state, error)
  call MPI_Comm_create_errhandler(handle_error, handler, error)
  call MPI_Comm_set_errhandler(ring, handler, error)
  do step = 1, 40
    call MPI_Comm_set_attr(ring, keyval, int(step, address), error)
    call exchange_messages()
    call call_collectives(composition)
    call use_objects(keyval)
    call fill_values(values)
    call MPI_Win_fence(0, window, error)
    call MPI_Put(values, 4, MPI_INTEGER, right, 0_address, 4, MPI_INTEGER, window, error)
    call MPI_Win_fence(0, window, error)
    call MPI_Win_get_attr(window, MPI_WIN_SIZE, value, flag, error)
    call record_values([slots, int(value)])
    call MPI_File_write_at_all(file, 16_MPI_OFFSET_KIND * (step * rank_count + rank), values, 4, MPI_INTEGER, &
                               MPI_STATUS_IGNORE, error)
    if (modulo(step, 10) == 0) print '(a, i0, a, i3.3, a, i0)', 'rank ', rank, ' step ', step, ' digest ', digest
  end do
  call MPI_File_close(file, error)
  call MPI_Win_free(window, error)
  call MPI_Finalize(error)
  call MPI_Finalized(flag, error)
  if (.not. flag) error stop 'MPI_Finalized is false'
end program
