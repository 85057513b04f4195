# A put on a shared window waits for the window's first rank

With MPICH 4.0, a put from rank 1 to rank 2 of one node lasted until rank 0 called MPI again. The first member owns all of the real window, and every operation was redirected to it.

Puts and gets of one predefined datatype are now copies through the window's alias. Atomic operations and derived datatypes still go through the library, and so still wait for that rank.
Giving each member its own segment of the real window would cure those too, but the segments' padding and offsets would then depend on the library.
