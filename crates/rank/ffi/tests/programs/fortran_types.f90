! Protects variables of many types and ranks, and checks that sections with gaps are rejected.
program fortran_types
  use, intrinsic :: iso_c_binding, only: c_size_t
  use respare
  implicit none
  type :: cell
    double precision :: depth
    integer :: mask
  end type
  type(cell), target :: cells(10)
  real, target :: field(4, 5, 2, 1, 2, 1, 2), plane(4, 5)
  complex(kind(1d0)), allocatable, target :: spectrum(:)
  character(len=7), target :: labels(3)
  logical, target :: flag
  character(len=20) :: padded_name = "field"
  character(len=3) :: short_path
  integer :: first_step = 0, step, status

  allocate (spectrum(-3:3))
  call check(respare_init() == 0)
  call check_rejection(respare_protect("rows", plane(1:2, :)), "not contiguous")
  call check_rejection(respare_protect("reversed", spectrum(3:-3:-1)), "not contiguous")
  call check_rejection(respare_protect("component", cells%depth), "not contiguous")
  call check_rejection(respare_protect("substrings", labels(:)(1:2)), "not contiguous")
  call check_rejection(respare_protect("  ", flag), "name is empty")
  call check_rejection(respare_get_output_path("name", RESPARE_OUTPUT_CREATE, short_path), "needs")
  call protect_assumed_size(plane)

  call check(respare_protect("cells", cells) == 0)
  call check(respare_protect(padded_name, field) == 0)
  call check(respare_protect(trim(padded_name) // " columns", plane(:, 2:3)) == 0)
  call check(respare_protect("empty", plane(2:1, :)) == 0)
  call check(respare_protect("spectrum", spectrum) == 0)
  call check(respare_protect("labels", labels) == 0)
  call check(respare_protect("flag", flag) == 0)
  call set_values(-1)
  status = respare_restore(first_step)
  call check(status >= 0)
  if (status == 1) call check_values(first_step)

  do step = first_step, 99
    call set_values(step)
    call check(respare_checkpoint(step) == 0)
  end do
  print "(a)", "passed"
  call check(respare_finalize() == 0)

contains

  subroutine check(condition)
    logical, intent(in) :: condition
    if (.not. condition) call respare_abort(1, "a check failed: " // respare_get_error_message())
  end subroutine

  subroutine check_rejection(status, text)
    integer, intent(in) :: status
    character(len=*), intent(in) :: text
    call check(status == RESPARE_ERROR_USAGE .and. index(respare_get_error_message(), text) > 0)
  end subroutine

  subroutine protect_assumed_size(array)
    real, target :: array(4, *)
    call check_rejection(respare_protect("assumed", array), "assumed-size")
  end subroutine

  subroutine set_values(step)
    integer, intent(in) :: step
    cells = cell(step, -step)
    field = step
    plane = step
    spectrum = cmplx(step, -step)
    labels = repeat(achar(step + 20), 7)
    flag = step >= 0
  end subroutine

  subroutine check_values(step)
    integer, intent(in) :: step
    integer(c_size_t) :: size
    call check(all(cells%depth == step) .and. all(cells%mask == -step) .and. all(field == step))
    call check(all(plane(:, 2:3) == step) .and. all(plane(:, [1, 4, 5]) == -1))
    call check(all(spectrum == cmplx(step, -step)) .and. flag)
    call check(all(labels == repeat(achar(step + 20), 7)))
    call check(respare_get_saved_size("field", size) == 1)
    call check(size == storage_size(field) / 8 * 160)
  end subroutine

end program
