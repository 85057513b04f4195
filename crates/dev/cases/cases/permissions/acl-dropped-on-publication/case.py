"""POSIX ACLs give OTHER_USER_ID access and the owning group none. Without the ACL, its mask becomes the group's
permission. The control sets no ACL."""
import shlex

from compare_file_operations import IS_CONTROL, OTHER_USER_ID, compare_launchers, exit_with_result


def format_acl_command(kind, permissions, paths):
    """Returns a command that is equivalent to `setfacl` with u::P,u:OTHER_USER_ID:P,g::-,m::P,o::-."""
    entries = [(1, permissions, -1), (2, permissions, OTHER_USER_ID), (4, 0, -1), (16, permissions, -1), (32, 0, -1)]
    code = (f"import os, struct; [os.setxattr(path, 'system.posix_acl_{kind}', struct.pack('<I', 2) + "
            f"b''.join(struct.pack('<HHi', *entry) for entry in {entries})) for path in {paths}]")
    return "true" if IS_CONTROL else f"/usr/bin/python3 -c {shlex.quote(code)}"


compare_launchers("existing_files", "echo a > rewritten; echo b > source; " + format_acl_command("access", 6, ["rewritten", "source"]),
                  "0 put rewritten wt 0 10 1\n0 rename source renamed")
compare_launchers("default_acl", "mkdir project; " + format_acl_command("default", 7, ["project"]),
                  "0 put project/small wc 0 10 1\n0 put project/large wc 0 100000 1\n0 mkdir project/directory")
exit_with_result()
