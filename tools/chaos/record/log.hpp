#pragma once

#include <atomic>
#include <cstddef>
#include <filesystem>
#include <fstream>
#include <utility>
#include <vector>

namespace landfall::chaos {

/// A new file, mapped at an address that stays the same as it grows.
class MappedFile {
 public:
  explicit MappedFile(const std::filesystem::path& path);
  MappedFile(const MappedFile&) = delete;
  MappedFile& operator=(const MappedFile&) = delete;
  ~MappedFile();

  /// The next `bytes` of the file, zeroed. Throws when the disk is full.
  void* extend(std::size_t bytes);

 private:
  int descriptor_;
  std::byte* base_;
  std::size_t used_bytes_ = 0;
  std::size_t file_bytes_ = 0;
};

/// An append-only log that survives SIGKILL, since each store goes straight to the page cache.
template <typename Entry>
class Log {
 public:
  explicit Log(const std::filesystem::path& path) : file_(path) {}

  Entry& append(Entry entry) {
    const auto kind = std::exchange(entry.kind, {});
    auto* stored = new (file_.extend(sizeof(Entry))) Entry(entry);
    std::atomic_signal_fence(std::memory_order_release);
    stored->kind = kind;
    return *stored;
  }

 private:
  MappedFile file_;
};

/// The finished entries of a log, which may still be growing. Empty if there is no such file.
template <typename Entry>
std::vector<Entry> read_log(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<Entry> entries;
  Entry entry;
  while (file.read(reinterpret_cast<char*>(&entry), sizeof entry) &&
         entry.kind != decltype(entry.kind){}) {
    entries.push_back(entry);
  }
  return entries;
}

}  // namespace landfall::chaos
