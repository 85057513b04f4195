# The cost of the fixes from 4d09dfa5 to 5fbd75e7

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

## Checkpoints and recovery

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

## Files and process starts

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
