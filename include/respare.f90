! respare: diskless checkpointing for parallel programs. Compile this file with your program.
!
! Each procedure mirrors the C function of the same name, which respare.h documents. Functions
! return a negative RESPARE_ERROR_ code on failure. Trailing blanks of names are ignored, and paths
! are padded with blanks. A step is a 32-bit or 64-bit integer. Call the checkpoint functions and
! respare_finalize outside I/O statements, because they flush units.
!
! The module needs Fortran 2008 and the assumed rank of TS 29113: gfortran 8 or flang 19. With
! --snapshot regions, respare_protect fails unless the compiler passes correct C descriptors, as
! gfortran 12 and flang 19 do.
module respare
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: compiler_version, output_unit
  implicit none
  private

  public :: respare_init, respare_finalize, respare_abort, respare_get_error_message
  public :: respare_get_rank, respare_get_rank_count, respare_is_stop_requested
  public :: respare_protect, respare_get_saved_size, respare_restore, respare_checkpoint
  public :: respare_get_restored_step, respare_get_restart_read_directory
  public :: respare_begin_checkpoint, respare_get_restart_write_directory
  public :: respare_complete_checkpoint, respare_get_output_path, respare_add_flush_function

  integer(c_int), parameter, public :: RESPARE_ERROR_USAGE = -1, RESPARE_ERROR_MISMATCH = -2, &
    RESPARE_ERROR_SYSTEM = -3, RESPARE_ERROR_INTERNAL = -4
  integer(c_int), parameter, public :: RESPARE_OUTPUT_CREATE = 1, RESPARE_OUTPUT_APPEND = 2, &
    RESPARE_OUTPUT_UPDATE = 4, RESPARE_OUTPUT_SHARED = 256
  integer, parameter, public :: RESPARE_MAX_PATH = 4096

  ! Units up to this number are flushed with any compiler; with gfortran, all units are.
  integer, parameter :: MAX_FLUSHED_UNIT = 9999
  ! gfortran does not buffer a pipe.
  logical, parameter :: IS_STDOUT_BUFFERED = index(compiler_version(), "GCC") /= 1

  abstract interface
    integer(c_int) function plain_function() bind(c)
      import
    end function
    integer(c_int) function step_query(step) bind(c)
      import
      integer(c_int64_t), intent(inout) :: step
    end function
    subroutine flush_subroutine() bind(c)
    end subroutine
  end interface

  procedure(plain_function), bind(c, name="respare_init") :: c_init
  procedure(plain_function), bind(c, name="respare_finalize") :: respare_finalize
  procedure(plain_function), bind(c, name="respare_get_rank") :: respare_get_rank
  procedure(plain_function), bind(c, name="respare_get_rank_count") :: respare_get_rank_count
  procedure(plain_function), bind(c, name="respare_is_stop_requested") :: respare_is_stop_requested
  procedure(step_query), bind(c, name="respare_restore") :: c_restore
  procedure(step_query), bind(c, name="respare_get_restored_step") :: c_get_restored_step

  ! gfortran 12 can lose the VALUE attribute of a PROCEDURE statement's interface.
  interface
    integer(c_int) function c_checkpoint(step) bind(c, name="respare_checkpoint")
      import
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function c_begin_checkpoint(step) bind(c, name="respare_begin_checkpoint")
      import
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function c_reject_step(step) bind(c, name="respare_fortran_reject_step")
      import
      integer(c_int64_t), value :: step
    end function
    integer(c_int) function c_get_read_directory(path, capacity) &
        bind(c, name="respare_get_restart_read_directory")
      import
      character(kind=c_char), intent(inout) :: path(*)
      integer(c_size_t), value :: capacity
    end function
    integer(c_int) function c_get_write_directory(path, capacity) &
        bind(c, name="respare_get_restart_write_directory")
      import
      character(kind=c_char), intent(inout) :: path(*)
      integer(c_size_t), value :: capacity
    end function
    ! Registers a scalar or a contiguous array of any type and rank, which should have the TARGET
    ! attribute. A derived type must not have allocatable or pointer components. name is a string.
    !
    ! Without BIND(C), gfortran passes a temporary copy of a section such as cells%depth, which looks
    ! contiguous. With it, gfortran rejects or warns about CHARACTER(LEN=*), so name has an assumed type.
    integer(c_int) function respare_protect(name, array) &
        bind(c, name="respare_fortran_protect_descriptor")
      import
      type(*), dimension(..), intent(in) :: name
      type(*), dimension(..), target, intent(inout) :: array
    end function
    subroutine c_probe_descriptors(name, array) bind(c, name="respare_fortran_probe_descriptors")
      type(*), dimension(..), intent(in) :: name
      type(*), dimension(..), target, intent(inout) :: array
    end subroutine
    integer(c_int) function c_get_saved_size(name, size) bind(c, name="respare_get_saved_size")
      import
      character(kind=c_char), intent(in) :: name(*)
      integer(c_size_t), intent(inout) :: size
    end function
    integer(c_int) function c_complete_checkpoint(is_valid) &
        bind(c, name="respare_complete_checkpoint")
      import
      integer(c_int), value :: is_valid
    end function
    integer(c_int) function c_get_output_path(name, mode, path, capacity) &
        bind(c, name="respare_get_output_path")
      import
      character(kind=c_char), intent(in) :: name(*)
      integer(c_int), value :: mode
      character(kind=c_char), intent(inout) :: path(*)
      integer(c_size_t), value :: capacity
    end function
    integer(c_int) function c_add_flush_function(flush_function) &
        bind(c, name="respare_add_flush_function")
      import
      type(c_funptr), value :: flush_function
    end function
    subroutine c_abort(exit_status, message) bind(c, name="respare_abort")
      import
      integer(c_int), value :: exit_status
      character(kind=c_char), intent(in) :: message(*)
    end subroutine
    type(c_ptr) function c_get_error_message() bind(c, name="respare_get_error_message")
      import
    end function
    integer(c_size_t) function c_strlen(text) bind(c, name="strlen")
      import
      type(c_ptr), value :: text
    end function
  end interface

  interface respare_checkpoint
    module procedure checkpoint_32, checkpoint_64
  end interface
  interface respare_begin_checkpoint
    module procedure begin_checkpoint_32, begin_checkpoint_64
  end interface
  interface respare_restore
    module procedure restore_32, restore_64
  end interface
  interface respare_get_restored_step
    module procedure get_restored_step_32, get_restored_step_64
  end interface

contains

  integer(c_int) function respare_init() result(status)
    type :: pair
      integer(c_int32_t) :: first, second
    end type
    type(pair), target :: pairs(3, 5)
    character(len=8) :: prefix
    ! The library knows these arguments, and so learns whether it can read their descriptors.
    prefix = "probe"
    call c_probe_descriptors(trim(prefix) // " name", pairs%second)
    status = c_init()
    if (status >= 0) status = respare_add_flush_function(flush_units)
  end function

  ! size is in bytes.
  integer(c_int) function respare_get_saved_size(name, size) result(status)
    character(len=*), intent(in) :: name
    integer(c_size_t), intent(inout) :: size
    status = c_get_saved_size(create_c_string(name), size)
  end function

  integer(c_int) function checkpoint_32(step) result(status)
    integer(c_int32_t), intent(in) :: step
    call flush_stdout()
    status = c_checkpoint(int(step, c_int64_t))
  end function

  integer(c_int) function checkpoint_64(step) result(status)
    integer(c_int64_t), intent(in) :: step
    call flush_stdout()
    status = c_checkpoint(step)
  end function

  integer(c_int) function begin_checkpoint_32(step) result(status)
    integer(c_int32_t), intent(in) :: step
    call flush_stdout()
    status = c_begin_checkpoint(int(step, c_int64_t))
  end function

  integer(c_int) function begin_checkpoint_64(step) result(status)
    integer(c_int64_t), intent(in) :: step
    call flush_stdout()
    status = c_begin_checkpoint(step)
  end function

  integer(c_int) function restore_32(step) result(status)
    integer(c_int32_t), intent(inout) :: step
    status = query_step_32(c_restore, step)
  end function

  integer(c_int) function restore_64(step) result(status)
    integer(c_int64_t), intent(inout) :: step
    status = c_restore(step)
  end function

  integer(c_int) function get_restored_step_32(step) result(status)
    integer(c_int32_t), intent(inout) :: step
    status = query_step_32(c_get_restored_step, step)
  end function

  integer(c_int) function get_restored_step_64(step) result(status)
    integer(c_int64_t), intent(inout) :: step
    status = c_get_restored_step(step)
  end function

  integer(c_int) function respare_get_restart_read_directory(path) result(status)
    character(len=*), intent(out) :: path
    path = c_null_char
    status = c_get_read_directory(path, len(path, c_size_t))
    call pad_path(path)
  end function

  integer(c_int) function respare_get_restart_write_directory(path) result(status)
    character(len=*), intent(out) :: path
    path = c_null_char
    status = c_get_write_directory(path, len(path, c_size_t))
    call pad_path(path)
  end function

  integer(c_int) function respare_complete_checkpoint(is_valid) result(status)
    logical, intent(in) :: is_valid
    status = c_complete_checkpoint(merge(1_c_int, 0_c_int, is_valid))
  end function

  integer(c_int) function respare_get_output_path(name, mode, path) result(status)
    character(len=*), intent(in) :: name
    integer(c_int), intent(in) :: mode
    character(len=*), intent(out) :: path
    path = c_null_char
    status = c_get_output_path(create_c_string(name), mode, path, len(path, c_size_t))
    call pad_path(path)
  end function

  ! flush_function is a BIND(C) subroutine without arguments.
  integer(c_int) function respare_add_flush_function(flush_function) result(status)
    procedure(flush_subroutine) :: flush_function
    status = c_add_flush_function(c_funloc(flush_function))
  end function

  subroutine respare_abort(exit_status, message)
    integer, intent(in) :: exit_status
    character(len=*), intent(in) :: message
    call c_abort(int(exit_status, c_int), create_c_string(message))
  end subroutine

  function respare_get_error_message() result(message)
    character(len=:), allocatable :: message
    character(kind=c_char), pointer :: characters(:)
    call c_f_pointer(c_get_error_message(), characters, [c_strlen(c_get_error_message())])
    allocate (character(len=size(characters)) :: message)
    message = transfer(characters, message)
  end function

  integer(c_int) function query_step_32(query, step) result(status)
    procedure(step_query) :: query
    integer(c_int32_t), intent(inout) :: step
    integer(c_int64_t) :: wide_step
    wide_step = 0
    status = query(wide_step)
    if (status /= 1) return
    if (abs(wide_step) > huge(step)) then
      status = c_reject_step(wide_step)
    else
      step = int(wide_step, c_int32_t)
    end if
  end function

  pure function create_c_string(text) result(c_string)
    character(len=*), intent(in) :: text
    character(kind=c_char, len=len_trim(text) + 1) :: c_string
    c_string = trim(text) // c_null_char
  end function

  subroutine pad_path(path)
    character(len=*), intent(inout) :: path
    if (len(path) > 0) path(index(path, c_null_char):) = ""
  end subroutine

  subroutine flush_stdout()
    integer :: status
    if (IS_STDOUT_BUFFERED) flush (output_unit, iostat=status)
  end subroutine

  subroutine flush_units() bind(c, name="respare_fortran_flush_units")
    integer :: unit, status
    logical :: is_open
    do unit = 0, MAX_FLUSHED_UNIT
      inquire (unit=unit, opened=is_open, iostat=status)
      if (status == 0 .and. is_open) flush (unit, iostat=status)
    end do
  end subroutine

end module
