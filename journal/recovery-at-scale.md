# 16,384 ranks on separate machines

## Questions

One host cannot answer these, since it has neither the memory for 16,384 MPI processes nor a network that can fail apart from it.

1. A job of 16,384 ranks at 128 per node once did not reach its first step in 170 s. Does it now, and if not, where is the time?
2. Does that job give the right digest after a power loss, a pause, a partition and an outage of the whole network?
3. How long does a recovery of 4,096 ranks on 128 machines take, beside one of 512 ranks (T39)?
