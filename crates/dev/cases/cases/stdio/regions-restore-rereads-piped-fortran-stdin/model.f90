! Adds the numbers of /dev/stdin: the first in the initialization, and one in each step. Step 10 has a gate.
program model
  use, intrinsic :: iso_c_binding
  use respare
  implicit none
  integer(c_int64_t) :: first_step, step
  integer, target :: total
  integer :: input, number, status
  character(4096) :: gate_path
  logical :: is_gate_closed

  call get_environment_variable("GATE_FILE_10", gate_path)
  status = respare_init()
  open (newunit=input, file="/dev/stdin", action="read")
  read (input, "(i2)") total
  status = respare_protect("total", total)
  first_step = 0
  status = respare_restore(first_step)
  do step = first_step, 19
    do
      status = respare_checkpoint(step)
      inquire (file=trim(gate_path), exist=is_gate_closed)
      if (step /= 10 .or. .not. is_gate_closed) exit
      call execute_command_line("sleep 0.01")
    end do
    read (input, "(i2)") number
    total = total + number
  end do
  print "(i0)", total
  status = respare_finalize()
end program
