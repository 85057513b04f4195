//! The descriptor of a staged directory refers to a listing in RAM.

use crate::Node;
use crate::overlay::check_scripts;

#[test]
fn open_stream_and_order_do_not_depend_on_other_listings() {
    let list = "python3 -c \"import os
def create_files(directory, names):
    os.makedirs(directory, exist_ok=True)
    for name in names: open(f'{directory}/{name}', 'w').close()
names = [f'file-{index:0200}' for index in range(400)]
create_files('whole', names)
create_files('parts', names[1::2])
stream = os.scandir('parts')
streamed_names = [next(stream).name]
create_files('parts', names[::2])
assert os.listdir('parts') == os.listdir('whole')
streamed_names += [entry.name for entry in stream]
assert sorted(name for name in streamed_names if name in names[1::2]) == names[1::2]\"";
    let mut node = Node::start();
    let output = node.launch_rank(0, true, list).wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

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
