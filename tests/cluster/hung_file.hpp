#pragma once

#include <filesystem>

#include "os/descriptor.hpp"

namespace landfall::test {

/// A FUSE file system whose server never answers a read. Every name in it is a file of 1 MiB.
/// Destroying it fails the reads that wait. It needs `isolate`, and another process to use it.
class HungFileSystem {
 public:
  /// False if this machine has no FUSE, or refuses it.
  [[nodiscard]] bool mount_on(const std::filesystem::path& folder) const;
  /// Answers requests until one is a read.
  void serve_until_read() const;

 private:
  os::Descriptor device_ = open_device();

  static os::Descriptor open_device();
};

}  // namespace landfall::test
