subroutine add_tag_limit(total) bind(c)
    use mpi
    implicit none
    double precision :: total
    integer(MPI_ADDRESS_KIND) :: tag_limit
    integer :: error_code
    logical :: is_set
    call MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_TAG_UB, tag_limit, is_set, error_code)
    total = total + tag_limit
end subroutine
