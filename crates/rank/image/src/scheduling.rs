//! How the kernel schedules a thread and places its memory.

use libc::SYS_prctl;
use respare_image_abi::CpuSet;
use respare_image_abi::system_call::invoke;

const PRIO_PROCESS: usize = libc::PRIO_PROCESS as usize;
/// The system call `getpriority` returns this minus the nice value.
const NICE_BIAS: isize = 20;
const IOPRIO_WHO_PROCESS: usize = 1;
/// Linux's largest `MAX_NUMNODES`.
const NUMA_NODE_COUNT: usize = 1024;

/// `Restoration::launch_cpus`. It is written while no other thread of the upper half runs.
static mut LAUNCH_CPUS: [CpuSet; 2] = [CpuSet::EMPTY; 2];

/// # Safety
/// No other thread of the upper half runs.
pub(crate) unsafe fn set_launch_cpus(cpus: [CpuSet; 2]) {
    // SAFETY: the caller excludes readers.
    unsafe { LAUNCH_CPUS = cpus };
}

pub(crate) struct SchedulingState {
    affinity: CpuSet,
    policy: isize,
    real_time_priority: i32,
    nice_value: isize,
    io_priority: isize,
    timer_slack_nanoseconds: isize,
    memory_policy: i32,
    numa_nodes: [u64; NUMA_NODE_COUNT / 64],
}

impl SchedulingState {
    /// Returns the state of the calling thread.
    pub fn capture() -> Self {
        let (mut real_time_priority, mut memory_policy, mut numa_nodes) = (0, 0, [0; _]);
        // SAFETY: each call writes only to the variables that it gets.
        unsafe {
            invoke(libc::SYS_sched_getparam, [0, &raw mut real_time_priority as usize]);
            let (mode, nodes) = (&raw mut memory_policy as usize, &raw mut numa_nodes as usize);
            invoke(libc::SYS_get_mempolicy, [mode, nodes, NUMA_NODE_COUNT]);
            Self {
                affinity: CpuSet::read_affinity(),
                policy: invoke(libc::SYS_sched_getscheduler, [0]),
                real_time_priority,
                nice_value: NICE_BIAS - invoke(libc::SYS_getpriority, [PRIO_PROCESS, 0]),
                io_priority: invoke(libc::SYS_ioprio_get, [IOPRIO_WHO_PROCESS, 0]),
                timer_slack_nanoseconds: invoke(SYS_prctl, [libc::PR_GET_TIMERSLACK as usize]),
                memory_policy,
                numa_nodes,
            }
        }
    }

    /// Returns all but the affinity.
    pub fn encode(&self) -> Vec<u64> {
        let values = [
            self.policy,
            self.real_time_priority as isize,
            self.nice_value,
            self.io_priority,
            self.timer_slack_nanoseconds,
            self.memory_policy as isize,
        ];
        values.into_iter().map(|value| value as u64).chain(self.numa_nodes).collect()
    }

    /// `words` are a result of [`Self::encode`].
    pub fn decode(words: &[u64], affinity: CpuSet) -> Option<Self> {
        let (values, numa_nodes) = words.split_first_chunk()?;
        let [policy, priority, nice_value, io_priority, timer_slack_nanoseconds, memory_policy] =
            values.map(|word| word as isize);
        Some(Self {
            affinity,
            policy,
            real_time_priority: priority as i32,
            nice_value,
            io_priority,
            timer_slack_nanoseconds,
            memory_policy: memory_policy as i32,
            numa_nodes: numa_nodes.try_into().ok()?,
        })
    }

    /// Gives the calling thread the state, as far as this host allows it.
    pub fn restore(&self) {
        // SAFETY: no write is concurrent.
        let [saved_cpus, cpus] = unsafe { LAUNCH_CPUS };
        if !self.affinity.translate(&saved_cpus, &cpus).write_affinity() {
            cpus.write_affinity();
        }
        let priority = &raw const self.real_time_priority as usize;
        let (slack, nodes) = (self.timer_slack_nanoseconds, &raw const self.numa_nodes as usize);
        // SAFETY: the kernel only reads the fields.
        unsafe {
            invoke(libc::SYS_setpriority, [PRIO_PROCESS, 0, self.nice_value as usize]);
            invoke(libc::SYS_sched_setscheduler, [0, self.policy as usize, priority]);
            // Setting the value that the kernel derives from the nice value would fix it.
            if invoke(libc::SYS_ioprio_get, [IOPRIO_WHO_PROCESS, 0]) != self.io_priority {
                invoke(libc::SYS_ioprio_set, [IOPRIO_WHO_PROCESS, 0, self.io_priority as usize]);
            }
            invoke(SYS_prctl, [libc::PR_SET_TIMERSLACK as usize, slack as usize]);
            // The kernel reads one bit less than it is told.
            let arguments = [self.memory_policy as usize, nodes, NUMA_NODE_COUNT + 1];
            invoke(libc::SYS_set_mempolicy, arguments);
        }
    }
}
