//! The descriptor of a staged directory refers to a listing in RAM.

use crate::overlay::check_scripts;

#[test]
fn open_directory_has_the_file_system_of_its_path() {
    let compare = "python3 -c \"import ctypes, os
def read_device(at, path, flags):
    status = ctypes.create_string_buffer(256)
    assert ctypes.CDLL(None).statx(at, path, flags, 0x7ff, status) == 0
    return status.raw[136:144]
for path in ['.', 'tree']:
    for flags in [os.O_RDONLY, os.O_PATH]:
        descriptor = os.open(path, flags)
        assert os.fstatvfs(descriptor).f_fsid == os.statvfs(path).f_fsid
        assert os.fpathconf(descriptor, 'PC_LINK_MAX') == os.pathconf(path, 'PC_LINK_MAX')
        assert read_device(descriptor, b'', 0x1000) == read_device(-100, path.encode(), 0)
        print(sorted(os.listdir(os.open('.', os.O_RDONLY, dir_fd=descriptor)))[-1])\"";
    check_scripts(&["mkdir tree; echo > tree/file; chmod 600 input", compare], false);
}
