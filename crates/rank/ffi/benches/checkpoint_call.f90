! Prints the time of respare_checkpoint when no epoch is due. Run it with
! `respare run --ranks 1 --checkpoint-interval 1h`.
program checkpoint_call
  use, intrinsic :: iso_fortran_env, only: int64
  use respare
  implicit none
  integer, parameter :: CALL_COUNT = 20000000
  integer(int64) :: start, finish, rate
  integer :: step

  if (respare_init() < 0) error stop
  if (respare_checkpoint(0) < 0) error stop
  call system_clock(start, rate)
  do step = 1, CALL_COUNT
    if (respare_checkpoint(step) < 0) error stop
  end do
  call system_clock(finish)
  print "(a, f0.1, a)", "Fortran: ", 1d9 * (finish - start) / rate / CALL_COUNT, " ns per call"
  if (respare_finalize() < 0) error stop
end program
