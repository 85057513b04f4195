# A restore needs no more memory than the cut

Invariant: a restored rank has the mappings and the resident pages of its cut, and needs no more memory or address space on the way.

- **Partial blocks.** Before the fill, one saved page of each 2 MiB block that the image covers only in part is written under
  `PR_SET_THP_DISABLE`. The kernel allocates no huge page where a page table exists. An advice per block was rejected: no call
  removes it again, so it would split the mapping for good.
  `khugepaged` can still collapse such a block during the fill, as the unit test showed in 2 of 10 runs under load, so the holes
  are released once more at the end.
- **Regions.** Adjacent private anonymous mappings are created as one, with one `anon_vma` and one advice, and split by `mprotect`.
  The kernel can then merge them again, which `mremap` needs. A region that is at least half saved still gets huge pages for its full blocks.
- **Pages of zeros.** A page that is present, not exclusive and zero is left out. `PAGEMAP_SCAN` needs Linux 6.7. A block with any other
  non-exclusive page is kept whole, since it belongs to a fork or a holder, which shares only whole blocks.
- **Limits.** There is no reserve of pages under `RLIMIT_DATA` or strict overcommit, and no second thread under `RLIMIT_AS`. Both only
  save time. Dropping the reserve after `ENOMEM` was rejected, since `MPI_Init` on the other thread, or the agent, can get that error first.
