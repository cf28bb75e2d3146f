"""file_server.py DISK MOUNT: shows DISK at MOUNT, unchanged and uncached, like a file server."""

import errno
import os
import sys
import time

from fusepy import FUSE, Operations

disk, mount = sys.argv[1:]
# With DELAY, each request takes so many seconds while DISK.slow exists. To be fair, requests then
# overlap, and the client remembers names and attributes for a second.
delay = float(os.environ.get("DELAY", "0"))


class Mirror(Operations):  # type: ignore[misc]
    def __call__(self, request: str, *arguments: object) -> object:
        if delay and request not in ("flush", "release", "opendir", "releasedir", "access"):
            time.sleep(delay if os.path.exists(disk + ".slow") else 0)
        return super().__call__(request, *arguments)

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


cache = 1 if delay else 0
FUSE(Mirror(), mount, foreground=True, nothreads=not delay, attr_timeout=cache, entry_timeout=cache)
