"""file_server.py DISK MOUNT: shows DISK at MOUNT, unchanged and uncached, like a file server."""

import errno
import os
import sys

from fusepy import FUSE, Operations

disk, mount = sys.argv[1:]


class Mirror(Operations):  # type: ignore[misc]
    def getattr(self, path: str, file: object = None) -> dict[str, float]:
        status = os.lstat(disk + path)
        names = ["atime", "ctime", "mtime", "gid", "uid", "mode", "nlink", "size"]
        return {"st_" + name: getattr(status, "st_" + name) for name in names}

    def readdir(self, path: str, file: int) -> list[str]:
        return [".", ".."] + os.listdir(disk + path)

    def mkdir(self, path: str, mode: int) -> None:
        os.mkdir(disk + path, mode)

    def rmdir(self, path: str) -> None:
        os.rmdir(disk + path)

    def chmod(self, path: str, mode: int) -> None:
        os.chmod(disk + path, mode)

    def unlink(self, path: str) -> None:
        os.unlink(disk + path)

    def link(self, new: str, old: str) -> None:
        os.link(disk + old, disk + new)

    def rename(self, old: str, new: str) -> None:
        os.rename(disk + old, disk + new)

    def truncate(self, path: str, size: int, file: object = None) -> None:
        os.truncate(disk + path, size)

    def open(self, path: str, flags: int) -> int:
        return os.open(disk + path, flags)

    def create(self, path: str, mode: int, info: object = None) -> int:
        return os.open(disk + path, os.O_RDWR | os.O_CREAT | os.O_EXCL, mode)

    def read(self, path: str, size: int, offset: int, file: int) -> bytes:
        return os.pread(file, size, offset)

    def write(self, path: str, data: bytes, offset: int, file: int) -> int:
        return os.pwrite(file, data, offset)

    def flush(self, path: str, file: int) -> None:
        """With QUIET_CLOSE, closing a file that has nothing unwritten asks no server, as on NFS."""
        if "QUIET_CLOSE" in os.environ:
            raise OSError(errno.ENOSYS, "not needed")

    def release(self, path: str, file: int) -> None:
        os.close(file)


FUSE(Mirror(), mount, foreground=True, nothreads=True, attr_timeout=0, entry_timeout=0)
