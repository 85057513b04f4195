! One unformatted direct-access file per rank. Implements records.h for Open MPI, whose MPI_Comm is a pointer.
module records
   use iso_c_binding
   implicit none
   integer :: unit
   integer(c_long) :: record_words
contains
   integer(c_int) function is_parallel_library() bind(c)
      is_parallel_library = 0
   end function

   subroutine open_unit(path, word_count, status)
      character(kind=c_char), intent(in) :: path(*)
      integer(c_long), intent(in) :: word_count
      character(*), intent(in) :: status
      character(:), allocatable :: name
      name = ''
      do while (path(len(name) + 1) /= c_null_char)
         name = name//path(len(name) + 1)
      end do
      record_words = word_count
      open (newunit=unit, file=name, status=status, access='direct', form='unformatted', recl=8*word_count)
   end subroutine

   subroutine create_records(path, communicator, word_count, record_count) bind(c)
      character(kind=c_char), intent(in) :: path(*)
      type(c_ptr), value :: communicator
      integer(c_long), value :: word_count, record_count
      integer(c_int64_t), allocatable :: fill_values(:)
      integer(c_long) :: index
      call open_unit(path, word_count, 'replace')
      allocate (fill_values(word_count), source=-1_c_int64_t)
      do index = 0, record_count - 1
         call write_record(index, fill_values)
      end do
   end subroutine

   subroutine open_records(path, communicator, word_count) bind(c)
      character(kind=c_char), intent(in) :: path(*)
      type(c_ptr), value :: communicator
      integer(c_long), value :: word_count
      call open_unit(path, word_count, 'old')
   end subroutine

   subroutine read_record(index, words) bind(c)
      integer(c_long), value :: index
      integer(c_int64_t), intent(out) :: words(record_words)
      read (unit, rec=index + 1) words
   end subroutine

   subroutine write_record(index, words) bind(c)
      integer(c_long), value :: index
      integer(c_int64_t), intent(in) :: words(record_words)
      write (unit, rec=index + 1) words
   end subroutine

   subroutine flush_records() bind(c)
      flush (unit)
   end subroutine

   subroutine close_records() bind(c)
      close (unit)
   end subroutine
end module
