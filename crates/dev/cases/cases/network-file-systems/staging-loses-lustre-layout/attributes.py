"""attributes.py set|list DIRECTORY: prepares or describes the backing directory of the mount."""
import os
import pathlib
import sys

LAYOUT_NAME, ACL_NAME = "user.lustre.lov", "user.system.nfs4_acl"
root = pathlib.Path(sys.argv[2])
if sys.argv[1] == "set":
    directories = [root, root / "wide", root / ".respare"]
    files = [root / name for name in ("rewritten", "rewritten-small", "updated", "renamed")]
    for path in directories:
        path.mkdir()
    for path in files:
        path.write_bytes(b"x" * 200000)
    for path in directories + files:
        os.setxattr(path, LAYOUT_NAME, b"default" if os.environ.get("CONTROL") else os.fsencode(path.relative_to(root)))
    for path in [] if os.environ.get("CONTROL") else files:
        os.setxattr(path, ACL_NAME, path.name.encode())
else:
    for path in sorted(root.rglob("*")):
        if ".respare" not in path.parts:
            print(path.relative_to(root), {name: os.getxattr(path, name) for name in sorted(os.listxattr(path))})
