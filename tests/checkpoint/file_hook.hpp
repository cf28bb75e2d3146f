#pragma once

#include <cerrno>
#include <functional>
#include <set>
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

/// For a `FileHook` that fails these kinds of operation, which it also does for root.
inline auto refusing(std::set<std::string> verbs, int number = EACCES) {
  return [verbs = std::move(verbs), number](const std::string& operation) {
    return verbs.contains(operation.substr(0, operation.find(' '))) ? number : 0;
  };
}

}  // namespace landfall::test
