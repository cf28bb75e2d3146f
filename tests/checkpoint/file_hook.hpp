#pragma once

#include <functional>
#include <string>

namespace landfall::test {

/// While it lasts, `hook` runs before each operation on a file in or below `folder`. It gets words
/// such as "rename /the/path", and may block. It returns the errno to fail with, or 0.
class FileHook {
 public:
  FileHook(std::string folder, std::function<int(const std::string&)> hook);
  FileHook(const FileHook&) = delete;
  ~FileHook();
};

}  // namespace landfall::test
