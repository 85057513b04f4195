! Reads a header from /dev/stdin. With an argument, each step adds the next number, which the unit has buffered.
program model
  use, intrinsic :: iso_c_binding
  use respare
  implicit none
  integer(c_int64_t) :: first_step, step
  integer, target :: total
  integer :: input, number, status

  status = respare_init()
  open (newunit=input, file="/dev/stdin", action="read")
  read (input, *) total
  status = respare_protect("total", total)
  first_step = 0
  status = respare_restore(first_step)
  do step = first_step, 39
    status = respare_checkpoint(step)
    number = 1
    if (command_argument_count() > 0) read (input, *) number
    total = total + number
    call execute_command_line("sleep 0.05")
  end do
  print "(i0)", total
  status = respare_finalize()
end program
