# The cost of the fixes after 4d09dfa5

At [005012ca](#at-005012ca), the latest commit measured, the large costs of 9c48e2e8 remain. Against 4d09dfa5, the history's recovery takes 11.7 s in place of 0.34 s,
the job that lists a growing directory takes 109% longer, and blocking mode stalls 21% longer.

At 9c48e2e8, **the recovery of a job that appends to a history takes 11.5 s, against 0.35 s at 4d09dfa5** and 0.33 s at 5fbd75e7.
It has an `--unprotected-directory` and a failure timeout of 10 s.
In the scale model, blocking mode loses 16% more run time per epoch and stalls 17% longer. Background mode stalls 9% longer, but its
run time lost is inside the earlier range, and recoveries take about 1 s as before. Three other medians are worse with no overlap of the ranges by over 5%:
a job that lists a growing directory (99%), the stalls of a job that writes a large restart (91%, or 40 ms in total), and a process's start in a
wrapper (7%, or 0.23 ms). The restart's time to write (28%), the job with 2,000 files (14%) and renames per second (14%) are worse with overlapping ranges. No cause was traced.

Commit ff7d5000, which follows 9c48e2e8, was measured only [with 1,024 ranks](where-the-time-goes.md#1024-ranks). There a blocking epoch stalls 25% longer than at 4d09dfa5, and a recovery takes no longer.

## At 005012ca

Seven medians are worse than at 4d09dfa5 by over 5% with no overlap of the ranges: the history's recovery (11.7 s against 0.34 s),
the job that lists a growing directory (109%), the restart job's stalls (75%, or 40 ms in total), the stall in blocking mode (21%), renames per second (16%),
a process's start in a wrapper (14%, or 0.48 ms) and the stall in background mode (12%). Recoveries in the scale model still take about 1 s. No cause was traced.

The commands, the workloads and the hardware are those of [the measurement at 5fbd75e7](#at-5fbd75e7). The job with 1,024 ranks was not repeated.
The two commits alternated, three runs each with no warm-up. Figures are in run order, and in seconds unless the row says otherwise. Every job passed its checks.
The last two columns give the change that 9c48e2e8 had against its own runs of 4d09dfa5, and the change of the median from 9c48e2e8 to 005012ca.

| Figure | 4d09dfa5 | 005012ca | Change of the median | Median against 4d09dfa5's range | Change at 9c48e2e8 | Median against 9c48e2e8's |
|---|---|---|---|---|---|---|
| Run time lost per epoch | 0.552, 0.486, 0.534 | 0.509, 0.543, 0.514 | -3.7% | inside | +5.8% | +0.0% |
| Stall | 0.148, 0.144, 0.146 | 0.164, 0.156, 0.164 | +12.3% | **worse** | +9.1% | +5.1% |
| Save | 0.969, 0.957, 1.024 | 0.961, 1.000, 0.967 | -0.2% | inside | -1.5% | +3.9% |
| Median recovery | 1.11, 1.01, 0.99 | 0.96, 0.99, 0.94 | -5.0% | better | -2.9% | -3.0% |
| Slowest recovery | 1.63, 1.05, 1.04 | 1.03, 1.01, 1.00 | -3.8% | better | +3.9% | -5.6% |
| Blocking mode: run time lost per epoch | 1.178, 0.838, 0.831 | 1.377, 0.995, 1.041 | +24.2% | inside | +15.7% | +3.8% |
| Blocking mode: stall | 0.553, 0.661, 0.653 | 0.747, 0.790, 0.790 | +21.0% | **worse** | +16.7% | -0.1% |
| Blocking mode: median recovery | 1.14, 1.00, 1.02 | 1.02, 1.05, 1.03 | +1.0% | inside | +0.0% | +1.0% |
| Blocking mode: slowest recovery | 1.16, 1.02, 1.12 | 1.08, 1.07, 1.03 | -4.5% | inside | +0.0% | +2.9% |
| Restart: time to write | 0.101, 0.098, 0.120 | 0.102, 0.108, 0.106 | +5.0% | inside | +28.3% | -10.2% |
| Restart: longest gap between epochs | 2.374, 2.335, 2.327 | 2.362, 2.353, 2.330 | +0.8% | inside | -0.3% | +2.5% |
| Restart: sum of the job's stalls | 0.057, 0.053, 0.052 | 0.097, 0.093, 0.092 | +75.5% | **worse** | +90.9% | +10.7% |
| Restart: bytes read per byte of output | 2.012, 2.012, 2.012 | 2.020, 2.020, 2.020 | +0.4% | **worse** | +0.3% | +0.0% |
| Restart: bytes written per byte of output | 1.008, 1.008, 1.008 | 1.012, 1.012, 1.012 | +0.4% | **worse** | +0.3% | +0.1% |
| History: time to open | 0.096, 0.088, 0.084 | 0.081, 0.082, 0.097 | -6.8% | better | -1.2% | +1.2% |
| History: recovery | 0.320, 0.339, 0.357 | 11.752, 11.744, 11.698 | +3364.3% | **worse** | +3232.8% | +2.1% |
| Creates per second | 4859, 4482, 4335 | 4273, 4437, 4121 | -4.7% | **worse** | +2.8% | -7.6% |
| `stat` calls per second | 16252, 14941, 15356 | 15714, 16003, 14133 | +2.3% | inside | -3.1% | +0.4% |
| Renames per second | 4272, 4061, 4153 | 3470, 3805, 3453 | -16.4% | **worse** | -13.6% | -8.5% |
| Unlinks per second | 3081, 2702, 5872 | 2679, 3096, 5811 | +0.5% | inside | +99.7% | -47.3% |
| Job with 1 file | 0.736, 0.734, 0.741 | 0.548, 0.750, 0.748 | +1.6% | **worse** | -13.1% | +22.8% |
| Job with 2,000 files of 32 KiB | 3.296, 3.479, 3.259 | 3.341, 3.429, 3.277 | +1.4% | inside | +13.6% | -6.5% |
| Job with 2,000 files and 200 listings | 6.685, 5.431, 5.243 | 11.369, 10.556, 13.189 | +109.3% | **worse** | +99.3% | +10.7% |
| 1,000 runs of `/bin/true` | 3.315, 3.572, 3.144 | 3.585, 3.793, 3.993 | +14.4% | **worse** | +7.3% | +13.9% |

The restart job saved 4 epochs in all six runs, so its median stall per epoch rose from 13 to 23 ms.
The restart's peak disk use was 1.0 byte per byte of output in all six runs, and the history's disk use 2.0.
In the history job, `recovery_completed` followed `node_fenced` by 11.74, 11.74 and 11.69 s, against 0.31, 0.33 and 0.35 s at 4d09dfa5. So the added time follows the fence.

The measurement used two machines. Their virtual CPUs waited for the host for these times, in seconds per run:

| Machine | Workloads | 4d09dfa5 | 005012ca |
|---|---|---|---|
| 1 | Background checkpoints, files and process starts | 6.2, 2.1, 1.6 | 10.3, 1.5, 4.2 |
| 2 | Blocking checkpoints, and recoveries in both modes | 104.2, 0.2, 0.2 | 33.7, 0.2, 0.2 |

The first pair of runs on machine 2 had by far the longest waits, and is included in every median and range.
Only that pair puts the run time lost in blocking mode inside the range of 4d09dfa5: **005012ca lost more in each of the three pairs**, by 17%, 19% and 25%.

### Changes since 9c48e2e8

005012ca and 9c48e2e8 did not alternate and ran on separate machines, so a difference between them includes that of the machines.
These medians moved by over 10%. In each case, the ranges of the two commits overlap.

| Figure | 9c48e2e8 | 005012ca | Change | Change of 4d09dfa5's median between the two measurements |
|---|---|---|---|---|
| Unlinks per second | 5871 | 3096 | -47.3% | +4.8% |
| Job with 1 file | 0.609 | 0.748 | +22.8% | +5.0% |
| 1,000 runs of `/bin/true` | 3.329 | 3.793 | +13.9% | +6.9% |
| Job with 2,000 files and 200 listings | 10.272 | 11.369 | +10.7% | +5.4% |
| Restart: sum of the job's stalls | 0.084 | 0.093 | +10.7% | +20.5% |
| Restart: time to write | 0.118 | 0.106 | -10.2% | +9.8% |

Three medians moved less, but with no overlap: creates per second (7.6% worse), the restart job's longest gap between epochs (2.5% worse)
and the slowest recovery in background mode (5.6% better). Those of 4d09dfa5 moved by -0.4%, +1.4% and +1.9%.
The restart's time to write and the job with 2,000 files of 32 KiB, which were worse at 9c48e2e8, are now inside the range of 4d09dfa5.

## At 9c48e2e8

The commands, the workloads and the hardware are those of [the measurement at 5fbd75e7](#at-5fbd75e7), here all on one machine.
The two commits alternated, three runs each with no warm-up. Figures are in run order, and in seconds unless the row says otherwise. Every job passed its checks.
The virtual CPUs waited for their host for 10.6, 23.2 and 0.6 s in the runs of 4d09dfa5, and for 4.1, 0.3 and 17.5 s in those of 9c48e2e8.

| Figure | 4d09dfa5 | 9c48e2e8 | Change of the median | Median against 4d09dfa5's range |
|---|---|---|---|---|
| Run time lost per epoch | 0.486, 0.613, 0.454 | 0.545, 0.514, 0.468 | +5.8% | inside |
| Stall | 0.143, 0.147, 0.129 | 0.159, 0.156, 0.147 | +9.1% | **worse** |
| Save | 0.945, 0.981, 0.925 | 0.966, 0.931, 0.924 | -1.5% | inside |
| Median recovery | 1.02, 1.07, 1.01 | 0.99, 0.99, 1.01 | -2.9% | better |
| Slowest recovery | 1.02, 1.18, 1.03 | 1.07, 1.06, 1.07 | +3.9% | inside |
| Blocking mode: run time lost per epoch | 0.840, 0.897, 0.867 | 1.007, 0.977, 1.003 | +15.7% | **worse** |
| Blocking mode: stall | 0.674, 0.681, 0.678 | 0.799, 0.774, 0.791 | +16.7% | **worse** |
| Blocking mode: median recovery | 1.08, 1.00, 1.02 | 1.02, 1.02, 1.04 | +0.0% | inside |
| Blocking mode: slowest recovery | 1.09, 1.04, 1.03 | 1.04, 1.03, 1.18 | +0.0% | inside |
| Restart: time to write | 0.114, 0.088, 0.092 | 0.118, 0.099, 0.132 | +28.3% | **worse** |
| Restart: longest gap between epochs | 2.314, 2.291, 2.303 | 2.295, 2.311, 2.285 | -0.3% | inside |
| Restart: sum of the job's stalls | 0.044, 0.039, 0.055 | 0.084, 0.082, 0.098 | +90.9% | **worse** |
| Restart: bytes read per byte of output | 2.012, 2.012, 2.012 | 2.019, 2.020, 2.019 | +0.3% | **worse** |
| Restart: bytes written per byte of output | 1.008, 1.008, 1.008 | 1.011, 1.012, 1.011 | +0.3% | **worse** |
| History: time to open | 0.083, 0.081, 0.082 | 0.093, 0.081, 0.078 | -1.2% | inside |
| History: recovery | 0.345, 0.346, 0.323 | 11.498, 12.260, 11.306 | +3232.8% | **worse** |
| Creates per second | 4498, 5000, 4491 | 4778, 4623, 4620 | +2.8% | inside |
| `stat` calls per second | 16153, 17212, 16088 | 14886, 16485, 15646 | -3.1% | **worse** |
| Renames per second | 4091, 4844, 4389 | 3793, 4291, 3786 | -13.6% | **worse** |
| Unlinks per second | 2862, 6497, 2940 | 6047, 5871, 3940 | +99.7% | inside |
| Job with 1 file | 0.726, 0.701, 0.697 | 0.609, 0.719, 0.550 | -13.1% | better |
| Job with 2,000 files of 32 KiB | 3.395, 3.066, 3.146 | 3.662, 3.149, 3.574 | +13.6% | **worse** |
| Job with 2,000 files and 200 listings | 5.543, 4.978, 5.153 | 10.880, 9.800, 10.272 | +99.3% | **worse** |
| 1,000 runs of `/bin/true` | 3.249, 3.073, 3.102 | 3.668, 3.274, 3.329 | +7.3% | **worse** |

The restart job saved 4 epochs in each run of 4d09dfa5, and 5, 4 and 5 at 9c48e2e8, so its median stall per epoch rose from 11 to 20 ms.
The restart's peak disk use was 1.0 byte per byte of output in all six runs, and the history's disk use 2.0.

The history's recovery is 1.3 to 2.3 s longer than that job's `--failure-timeout 10s`. That job has an `--unprotected-directory`, so its new worker probably waited for
[the old lease](rank-lease.md#acknowledged-leases), which takes up to 1.4 failure timeouts. The job's events were not kept.

## At 5fbd75e7

In the scale model, only the run time lost per epoch in blocking mode is above the earlier range, with a median 2% higher.
Three other medians are worse by over 10% with no overlap
of the ranges: a job that lists a growing directory (85%), the stalls of a job that writes a large restart (55%, or 28 ms in total),
and a process's start in a wrapper (17%, or 0.55 ms). Creates per second fell by 9%, also with no overlap. No cause was traced.

The two commits alternated, three runs each with no warm-up, on otherwise idle virtual machines with 32 AMD EPYC CPUs (family 25, model 1),
128 GiB, Linux 6.18, ext4 and Open MPI 4.1.4. The file workloads and the blocking recoveries ran on a second such machine.
The virtual CPUs waited for their host for 0.2 to 2.5 s per run on the first, and 0.6 to 9.0 s on the second, most in the second run of 5fbd75e7.
Figures are in run order, and in seconds unless the row says otherwise. Every job passed its checks.

```sh
apt-get update && apt-get install -y libopenmpi-dev openmpi-bin iproute2
cargo build --release --workspace --locked
```

### Checkpoints and recovery

```sh
target/release/respare-bench checkpoint-cost
target/release/respare-bench checkpoint-cost --kills 3
target/release/respare-bench checkpoint-cost --job-option checkpoint-mode=blocking
target/release/respare-bench checkpoint-cost --job-option checkpoint-mode=blocking --kills 3
```

Each command compares the job's digest with an unprotected job's.

| Figure | 4d09dfa5 | 5fbd75e7 | Change of the median | Median against 4d09dfa5's range |
|---|---|---|---|---|
| Run time lost per epoch | 0.564, 0.495, 0.453 | 0.476, 0.431, 0.433 | -12.5% | better |
| Stall | 0.150, 0.138, 0.129 | 0.156, 0.130, 0.145 | +5.1% | inside |
| Save | 1.13, 0.985, 0.938 | 0.937, 0.914, 0.929 | -5.7% | better |
| Median recovery | 1.00, 1.05, 1.01 | 1.04, 1.04, 0.95 | +3.0% | inside |
| Slowest recovery | 1.03, 1.07, 1.03 | 1.06, 1.05, 0.99 | +1.9% | inside |
| Blocking mode: run time lost per epoch | 0.847, 0.836, 0.835 | 0.885, 0.844, 0.852 | +1.9% | **worse** |
| Blocking mode: stall | 0.673, 0.658, 0.658 | 0.680, 0.661, 0.661 | +0.5% | inside |
| Blocking mode: median recovery | 1.05, 1.01, 1.02 | 1.01, 1.10, 1.05 | +2.9% | inside |
| Blocking mode: slowest recovery | 1.59, 1.02, 1.05 | 1.06, 1.12, 1.07 | +1.9% | inside |

### Files and process starts

| Figure | 4d09dfa5 | 5fbd75e7 | Change of the median | Median against 4d09dfa5's range |
|---|---|---|---|---|
| Restart: time to write | 0.855, 0.139, 0.129 | 0.089, 0.106, 0.091 | -34.5% | better |
| Restart: longest gap between epochs | 2.299, 2.325, 2.294 | 2.314, 2.359, 2.312 | +0.7% | inside |
| Restart: sum of the job's stalls | 0.051, 0.059, 0.047 | 0.079, 0.097, 0.073 | +54.9% | **worse** |
| Restart: bytes read per byte of output | 2.012, 2.012, 2.012 | 2.020, 2.020, 2.020 | +0.4% | **worse** |
| Restart: bytes written per byte of output | 1.008, 1.008, 1.008 | 1.012, 1.012, 1.012 | +0.4% | **worse** |
| History: time to open | 0.083, 0.090, 0.080 | 0.084, 0.099, 0.089 | +7.2% | inside |
| History: recovery | 0.305, 0.399, 0.366 | 0.327, 0.398, 0.326 | -10.7% | inside |
| Creates per second | 4859, 4560, 4495 | 4140, 4103, 4468 | -9.2% | **worse** |
| `stat` calls per second | 16851, 15960, 14876 | 14565, 14155, 16706 | -8.7% | **worse** |
| Renames per second | 4580, 4164, 3174 | 3688, 3519, 3978 | -11.4% | inside |
| Unlinks per second | 6057, 2700, 2201 | 2613, 2568, 5819 | -3.2% | inside |
| Job with 1 file | 0.705, 0.565, 0.747 | 0.735, 0.764, 0.731 | +4.3% | inside |
| Job with 2,000 files of 32 KiB | 3.159, 3.260, 3.337 | 3.156, 3.435, 3.381 | +3.7% | **worse** |
| Job with 2,000 files and 200 listings | 5.469, 7.350, 5.554 | 9.972, 10.285, 10.840 | +85.2% | **worse** |
| 1,000 runs of `/bin/true` | 3.177, 3.161, 3.173 | 3.320, 3.722, 3.862 | +17.3% | **worse** |

The restart's peak disk use was 1.0 byte per byte of output in all six runs, and the history's disk use 2.0.
The median rename rate is 11% lower, but the rename and unlink rates vary too much between runs to show a difference.
The restart job's number of epochs was not recorded, so its sum of stalls gives no stall per epoch.

#### Workloads with four ranks

These C programs ran under `respare run --ranks 4 --checkpoint-interval 2s --failure-timeout 10s --events FILE`, with
`OMPI_MCA_mpi_yield_when_idle=1`. Flag files in an `--unprotected-directory` start and stop them.

| Workload | What it does | Check |
|---|---|---|
| Restart | After the first epoch, each rank writes a new file of 256 MiB in blocks of 1 MiB, with a barrier after each block and no `fsync`. The job runs for three more epochs. Byte counts are `rchar` and `wchar` in `/proc/PID/io` of the ranks and the workers' agents. | Every byte of the four files |
| History | Rank 0 opens a file of 256 MiB with `O_APPEND`, and appends its step number about every 10 ms. Its node gets `SIGKILL` 0.5 s after the second epoch. The recovery lasts from the kill to the first repeated write. | No appended record is missing or repeated |
| Metadata | After the first epoch, each rank creates 1,000 files of 8 bytes in one directory, then calls `stat`, `rename` and `unlink` on each, with a barrier between the phases. Rates are totals of all ranks. | Every call succeeds, and no file remains |

#### Workloads with one rank

Each command ran in an empty directory. The job rows are the wall time of the whole command; the `/bin/true` row is the time that the wrapper prints.
Afterwards, the names and the contents of all files were compared with the expected ones.

```sh
mpicc.openmpi -O2 files.c -o files && mkdir job && cd job
respare run --ranks 1 -- ../files 1 8 write
respare run --ranks 1 -- ../files 2000 32768 write
respare run --ranks 1 -- ../files 2000 8 list
respare run --ranks 1 -- bash ../start.sh 1000 ../files
```

`files.c`; with `list`, it creates the files in random name order, and lists the directory after every tenth:

```c
#include <assert.h>
#include <dirent.h>
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
/* Arguments: FILE_COUNT FILE_SIZE write|list */
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int file_count = atoi(argv[1]), file_size = atoi(argv[2]), is_listing = !strcmp(argv[3], "list");
    int order[file_count];
    char name[16], content[file_size];
    for (int i = 0; i < file_count; i++) {
        int j = is_listing ? rand() % (i + 1) : i;
        order[i] = j < i ? order[j] : i;
        order[j] = i;
    }
    for (int i = 0; i < file_count; i++) {
        sprintf(name, "f%05d", order[i]);
        memset(content, order[i] % 251, file_size);
        int descriptor = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0644);
        assert(descriptor >= 0 && write(descriptor, content, file_size) == file_size && !close(descriptor));
        if (!is_listing || (i + 1) % 10) continue;
        DIR *directory = opendir(".");
        int entry_count = 0;
        for (struct dirent *entry; (entry = readdir(directory));) entry_count += entry->d_name[0] == 'f';
        assert(!closedir(directory) && entry_count == i + 1);
    }
    return MPI_Finalize();
}
```

`start.sh`:

```sh
set -e
start=$(date +%s%N)
for ((i = 0; i < $1; i++)); do /bin/true; done
echo "true_ms=$((($(date +%s%N) - start) / 1000000))"
"$2" 1 8 write
```
