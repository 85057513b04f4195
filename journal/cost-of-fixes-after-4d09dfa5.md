# The cost of the fixes after 4d09dfa5

At f886212b, the latest commit measured, **the recovery of a job that appends to a history takes 11.7 s, against 0.36 s at 4d09dfa5**.
Five other medians are worse by over 5% with no overlap of the ranges: the job that lists a growing directory (91%),
the stalls of a job that writes a large restart (55%, or 29 ms in total), the run time lost per epoch in blocking mode (25%),
the stall in blocking mode (16%) and the stall in background mode (9%). Recoveries in the scale model take about 1 s at both commits. No cause was traced.

Commit ff7d5000, which precedes 005012ca, was measured only [with 1,024 ranks](where-the-time-goes.md#1024-ranks). There a blocking epoch stalls 25% longer than at 4d09dfa5, and a recovery takes no longer.

## Figures

The two commits alternated, three runs each with no warm-up. Figures are in run order, and in seconds unless the row says otherwise. Every job passed its checks.
The last column comes from an earlier measurement on other machines of the same type, so a difference from it includes that of the machines.

| Figure | 4d09dfa5 | f886212b | Change of the median | Median against 4d09dfa5's range | Earlier median, at 005012ca |
|---|---|---|---|---|---|
| Run time lost per epoch | 0.544, 0.597, 0.483 | 0.641, 0.576, 0.465 | +5.9% | inside | 0.514 |
| Stall | 0.142, 0.137, 0.139 | 0.161, 0.148, 0.152 | +9.4% | **worse** | 0.164 |
| Save | 0.963, 1.029, 0.947 | 1.021, 1.141, 0.929 | +6.0% | inside | 0.967 |
| Median recovery | 1.011, 1.022, 0.992 | 1.105, 1.013, 1.010 | +0.2% | inside | 0.96 |
| Slowest recovery | 1.019, 1.048, 1.010 | 1.162, 1.039, 1.023 | +2.0% | inside | 1.01 |
| Blocking mode: run time lost per epoch | 0.837, 0.829, 0.866 | 1.105, 1.046, 0.984 | +25.0% | **worse** | 1.041 |
| Blocking mode: stall | 0.655, 0.682, 0.676 | 0.774, 0.821, 0.783 | +15.8% | **worse** | 0.790 |
| Blocking mode: median recovery | 1.026, 1.071, 1.003 | 1.069, 0.995, 1.016 | -1.0% | inside | 1.03 |
| Blocking mode: slowest recovery | 1.065, 1.088, 1.086 | 1.125, 1.003, 1.030 | -5.2% | better, ranges overlap | 1.07 |
| Restart: time to write | 0.097, 0.107, 0.123 | 0.095, 0.117, 0.090 | -11.2% | better, ranges overlap | 0.106 |
| Restart: longest gap between epochs | 2.289, 2.325, 2.307 | 2.334, 2.296, 2.291 | -0.5% | inside | 2.353 |
| Restart: sum of the job's stalls | 0.053, 0.056, 0.050 | 0.099, 0.082, 0.072 | +54.7% | **worse** | 0.093 |
| Restart: bytes read per byte of output | 2.011, 2.012, 2.011 | 2.020, 2.018, 2.020 | +0.4% | **worse** | 2.020 |
| Restart: bytes written per byte of output | 1.008, 1.008, 1.008 | 1.012, 1.010, 1.012 | +0.4% | **worse** | 1.012 |
| History: time to open | 0.080, 0.103, 0.098 | 0.084, 0.081, 0.088 | -14.3% | inside | 0.082 |
| History: recovery | 0.361, 0.398, 0.326 | 11.703, 12.305, 11.718 | +3146.0% | **worse** | 11.744 |
| Creates per second | 4907, 4026, 4798 | 3688, 4622, 4721 | -3.7% | inside | 4273 |
| `stat` calls per second | 16870, 13551, 17138 | 12790, 15892, 17170 | -5.8% | inside | 15714 |
| Renames per second | 4655, 3751, 4476 | 3227, 4066, 4238 | -9.2% | inside | 3470 |
| Unlinks per second | 6409, 4876, 6374 | 2519, 5950, 3149 | -50.6% | **worse**, ranges overlap | 3096 |
| Job with 1 file | 0.718, 0.581, 0.688 | 0.789, 0.680, 0.731 | +6.2% | **worse**, ranges overlap | 0.748 |
| Job with 2,000 files of 32 KiB | 3.178, 4.120, 3.251 | 3.877, 3.349, 3.321 | +3.0% | inside | 3.341 |
| Job with 2,000 files and 200 listings | 5.530, 7.714, 5.443 | 11.995, 9.530, 10.554 | +90.8% | **worse** | 11.369 |
| 1,000 runs of `/bin/true` | 3.267, 4.050, 3.290 | 4.016, 3.572, 3.605 | +9.6% | inside | 3.793 |

The virtual CPUs waited for their host for 1.4, 19.5 and 2.9 s in the runs of 4d09dfa5, and for 66.1, 11.9 and 1.1 s in those of f886212b.
All runs are included in the medians and ranges. Each commit's run with the longest wait has its lowest rates of creates, `stat` calls, renames and unlinks, and its slowest process starts.
So these runs neither confirm nor rule out the costs that 005012ca showed in renames per second (16%) and in a process's start in a wrapper (14%).
The unlink rate varies too much to show a difference: earlier runs of 4d09dfa5 gave 2,201 to 6,497 per second.

The restart job saved 5, 4 and 5 epochs at 4d09dfa5, and 4, 5 and 4 at f886212b, so its median stall per epoch rose from 11 to 18 ms.
The restart's peak disk use was 1.0 byte per byte of output in all six runs, and the history's disk use 2.0.

In the history job, `recovery_completed` followed `node_fenced` by 11.69, 12.30 and 11.71 s, against 0.35, 0.39 and 0.31 s at 4d09dfa5. So the added time follows the fence.
That job has an `--unprotected-directory` and `--failure-timeout 10s`, so its new worker probably waited for
[the old lease](rank-lease.md#acknowledged-leases), which takes up to 1.4 failure timeouts. Its recovery took 0.33 s at 5fbd75e7 and 11.5 s at 9c48e2e8.

## Method

All workloads ran on one otherwise idle virtual machine with 32 AMD EPYC CPUs (family 25, model 1), 128 GiB, Linux 6.18, ext4 and Open MPI 4.1.4.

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

### Workloads with four ranks

These C programs ran under `respare run --ranks 4 --checkpoint-interval 2s --failure-timeout 10s --events FILE`, with
`OMPI_MCA_mpi_yield_when_idle=1`. Flag files in an `--unprotected-directory` start and stop them.

| Workload | What it does | Check |
|---|---|---|
| Restart | After the first epoch, each rank writes a new file of 256 MiB in blocks of 1 MiB, with a barrier after each block and no `fsync`. The job runs for three more epochs. Byte counts are `rchar` and `wchar` in `/proc/PID/io` of the ranks and the workers' agents. | Every byte of the four files |
| History | Rank 0 opens a file of 256 MiB with `O_APPEND`, and appends its step number about every 10 ms. Its node gets `SIGKILL` 0.5 s after the second epoch. The recovery lasts from the kill to the first repeated write. | No appended record is missing or repeated |
| Metadata | After the first epoch, each rank creates 1,000 files of 8 bytes in one directory, then calls `stat`, `rename` and `unlink` on each, with a barrier between the phases. Rates are totals of all ranks. | Every call succeeds, and no file remains |

### Workloads with one rank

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
