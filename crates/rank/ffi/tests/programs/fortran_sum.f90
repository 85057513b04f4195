! Adds the step to each element of a registered array, and prints the sum.
program fortran_sum
  use respare
  implicit none
  integer, allocatable, target :: values(:)
  integer :: first_step = 0, step

  allocate (values(-1:1), source=0)
  if (respare_init() < 0) stop 1
  if (respare_protect("values", values) < 0) stop 1
  if (respare_restore(first_step) < 0) stop 1
  do step = first_step, 99
    if (respare_checkpoint(step) < 0) stop 1
    values(-1:1) = values(-1:1) + step
  end do
  print "(i0)", sum(values)
  if (respare_finalize() < 0) stop 1
end program
