#include "tests/cluster/hung_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <array>
#include <cstring>

#include "launch/process/system.hpp"
#include "tests/support/inbox.hpp"

namespace landfall::test {
namespace {

void reply(int device, const fuse_in_header& request, int error, iovec body = {}) {
  fuse_out_header header{static_cast<std::uint32_t>(sizeof header + body.iov_len), -error,
                         request.unique};
  const std::array<iovec, 2> parts{{{&header, sizeof header}, body}};
  launch::checked(writev(device, parts.data(), parts.size()), "answer a FUSE request");
}

void answer(int device, const fuse_in_header& request) {
  const auto succeed = [&](auto body) { reply(device, request, 0, {&body, sizeof body}); };
  if (request.opcode == FUSE_INIT) {
    fuse_init_out versions{};
    versions.major = FUSE_KERNEL_VERSION;
    versions.minor = FUSE_KERNEL_MINOR_VERSION;
    succeed(versions);
  } else if (request.opcode == FUSE_LOOKUP) {
    fuse_entry_out file{};
    file.nodeid = file.attr.ino = FUSE_ROOT_ID + 1;
    file.entry_valid = file.attr_valid = 3600;
    file.attr.size = 1 << 20;
    file.attr.mode = S_IFREG | S_IRUSR;
    file.attr.nlink = 1;
    succeed(file);
  } else if (request.opcode == FUSE_OPEN) {
    succeed(fuse_open_out{});
  } else if (request.opcode != FUSE_FORGET) {
    reply(device, request, ENOSYS);
  }
}

}  // namespace

os::Descriptor HungFileSystem::open_device() {
  return os::Descriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC));
}

bool HungFileSystem::mount_on(const std::filesystem::path& folder) const {
  const auto options = fmt::format("fd={},rootmode=40000,user_id=0,group_id=0", device_.get());
  return device_ && mount("hung", folder.c_str(), "fuse", MS_RDONLY, options.c_str()) == 0;
}

void HungFileSystem::serve_until_read() const {
  for (std::array<char, 2 * FUSE_MIN_READ_BUFFER> bytes;;) {
    pollfd watched{.fd = device_.get(), .events = POLLIN, .revents = 0};
    if (poll(&watched, 1, patience / std::chrono::milliseconds(1)) != 1) {
      throw std::runtime_error("nobody read the hung file");
    }
    launch::checked(read(device_.get(), bytes.data(), bytes.size()), "read a FUSE request");
    fuse_in_header request{};
    std::memcpy(&request, bytes.data(), sizeof request);
    if (request.opcode == FUSE_READ) return;
    answer(device_.get(), request);
  }
}

}  // namespace landfall::test
