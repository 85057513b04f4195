//! Refuses a rank's writes to memory that its image does not hold, and that no cut can see later.

use core::ffi::{CStr, c_int};

use respare_interpose::{TextBuffer, parse_number};

use crate::agent::refuse_process;
use crate::image::IMAGE_FUNCTIONS;
use crate::kernel::{self, OwnedDescriptor};

const MIN_HUGE_PAGE_BYTES: u32 = 2 << 20;

fn is_image_rank() -> bool {
    IMAGE_FUNCTIONS.is_image_rank.is_some_and(|function| function())
}

/// `fstatfs` asks the server of a network file system, so the cheaper test comes first.
fn is_named_on_hugetlbfs(descriptor: c_int) -> bool {
    kernel::read_cached_status(descriptor, libc::STATX_NLINK)
        .is_ok_and(|status| status.stx_nlink > 0 && status.stx_blksize >= MIN_HUGE_PAGE_BYTES)
        && kernel::read_file_system(descriptor)
            .is_ok_and(|status| status.f_type == libc::HUGETLBFS_MAGIC)
}

pub(crate) fn is_huge_page_directory(path: &CStr) -> bool {
    OwnedDescriptor::open_path(path, libc::O_PATH)
        .is_ok_and(|directory| is_named_on_hugetlbfs(directory.get_number()))
}

/// Call it for a shared mapping through a writable descriptor, which is the only way to change the
/// content of a hugetlbfs file.
pub(crate) fn check_huge_page_mapping(descriptor: c_int) {
    if is_image_rank() && is_named_on_hugetlbfs(descriptor) {
        let cause = "makes a shared mapping of a hugetlbfs file with a name, which a restore cannot roll \
                     back; unlink the file first, or use MAP_HUGETLB";
        refuse_process(cause, b"", "");
    }
}

/// A write to such a path cannot wait until the other rank has copied its memory at a cut.
pub(crate) fn is_foreign_memory_path(path: &[u8]) -> bool {
    let Some(rest) = path.strip_prefix(b"/proc/").filter(|_| path.ends_with(b"/mem")) else {
        return false;
    };
    let (process_id, _) = parse_number(rest, 10);
    let own_path = TextBuffer::<48>::format_text(format_args!("/proc/self/task/{process_id}"));
    process_id > 0 && is_image_rank() && !kernel::is_present(own_path.as_c_str())
}
