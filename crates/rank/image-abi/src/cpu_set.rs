//! The CPUs of a thread, and their counterparts in a process that was started on other CPUs.

use crate::system_call::invoke;

/// Allows 4,096 CPUs.
#[repr(transparent)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct CpuSet([u64; 64]);

impl CpuSet {
    pub const EMPTY: Self = Self([0; 64]);

    /// Returns the affinity of the calling thread.
    pub fn read_affinity() -> Self {
        let mut set = Self::EMPTY;
        let arguments = [0, size_of::<Self>(), &raw mut set as usize];
        // SAFETY: the kernel writes only to `set`.
        unsafe { invoke(libc::SYS_sched_getaffinity, arguments) };
        set
    }

    /// Sets the affinity of the calling thread. Returns `false` if it may use none of the CPUs.
    pub fn write_affinity(&self) -> bool {
        let arguments = [0, size_of::<Self>(), &raw const *self as usize];
        // SAFETY: the kernel only reads `self`.
        unsafe { invoke(libc::SYS_sched_setaffinity, arguments) == 0 }
    }

    fn contains(&self, cpu: usize) -> bool {
        self.0[cpu / 64] >> (cpu % 64) & 1 == 1
    }

    pub fn iterate_cpus(&self) -> impl Iterator<Item = usize> + Clone {
        (0..64 * self.0.len()).filter(|&cpu| self.contains(cpu))
    }

    /// Replaces each CPU of `old` by the one with the same index in `new`. Other CPUs stay.
    pub fn translate(&self, old: &Self, new: &Self) -> Self {
        if self == old {
            return *new;
        }
        let mut set = Self(std::array::from_fn(|index| self.0[index] & !old.0[index]));
        for (old_cpu, new_cpu) in old.iterate_cpus().zip(new.iterate_cpus().cycle()) {
            set.0[new_cpu / 64] |= u64::from(self.contains(old_cpu)) << (new_cpu % 64);
        }
        set
    }
}

impl FromIterator<usize> for CpuSet {
    fn from_iter<I: IntoIterator<Item = usize>>(cpus: I) -> Self {
        let mut set = Self::EMPTY;
        cpus.into_iter().for_each(|cpu| set.0[cpu / 64] |= 1 << (cpu % 64));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn binding_keeps_its_index_among_the_cpus_of_the_process() {
        let create_set =
            |bits| CpuSet(std::array::from_fn(|index| if index == 0 { bits } else { 0 }));
        let translate = |thread, old, new| {
            create_set(thread).translate(&create_set(old), &create_set(new)).0[0]
        };
        assert_eq!(translate(0b0010, 0b0011, 0b1100), 0b1000);
        assert_eq!(translate(0b0011, 0b0011, 0b1110), 0b1110);
        assert_eq!(translate(0b0100, 0b0111, 0b1000), 0b1000);
        // The program has left the CPUs with which it started.
        assert_eq!(translate(0b1000, 0b0011, 0b0110), 0b1000);
        assert_eq!(translate(0b1001, 0b0011, 0b0011), 0b1001);
    }
}
