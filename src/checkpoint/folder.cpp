#include "checkpoint/folder.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdio>
#include <map>
#include <memory>
#include <regex>

#include "checkpoint/failure.hpp"
#include "os/descriptor.hpp"

namespace landfall::checkpoint {
namespace {

namespace fs = std::filesystem;

constexpr const char* seal_name = "sealed";
/// A seal is the image of this part, whose one block is the subject.
constexpr PartId seal_part = UINT32_MAX;

[[noreturn]] void fail_to(std::string_view verb, const fs::path& path, int number = errno) {
  fail(ErrorCode::bad_checkpoint, "cannot {} {}: {}", verb, path.string(),
       std::generic_category().message(number));
}

struct CloseFile {
  void operator()(std::FILE* file) const { std::fclose(file); }
};
using File = std::unique_ptr<std::FILE, CloseFile>;

/// A new name is durable only once its folder has been flushed. Some file systems need no flush,
/// and refuse one.
void flush_folder(const fs::path& path) {
  const os::Descriptor folder(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!folder || (::fsync(folder.get()) != 0 && errno != EINVAL)) fail_to("flush", path);
}

void write_file(const fs::path& path, const Label& label, PartId part,
                std::span<const SavedBlock> blocks) {
  File file(std::fopen(path.c_str(), "wbe"));
  if (!file) fail_to("write", path);
  write_image(label, part, blocks, [&](std::span<const std::byte> piece) {
    if (std::fwrite(piece.data(), piece.size(), 1, file.get()) != 1) fail_to("write", path);
  });
  if (std::fflush(file.get()) != 0 || ::fsync(fileno(file.get())) != 0 ||
      std::fclose(file.release()) != 0) {
    fail_to("write", path);
  }
}

Pinned read_file(const fs::path& path) {
  const File file(std::fopen(path.c_str(), "rbe"));
  struct stat status {};
  if (!file || ::fstat(fileno(file.get()), &status) != 0) fail_to("read", path);
  return fill_memory(status.st_size, [&](std::span<std::byte> bytes) {
    errno = EIO;  // For a file that shrinks meanwhile.
    if (std::fread(bytes.data(), 1, bytes.size(), file.get()) != bytes.size())
      fail_to("read", path);
  });
}

/// The folders of all attempts, by sequence number. Whatever else is there is the user's.
std::multimap<std::uint64_t, fs::path> attempts_in(const fs::path& path, std::error_code& error) {
  static const std::regex pattern("checkpoint-([0-9]{1,18})-[0-9a-f]{16}");
  std::multimap<std::uint64_t, fs::path> attempts;
  for (fs::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::smatch match; std::regex_match(name, match, pattern))
      attempts.emplace(std::stoull(match[1]), entry->path());
  }
  return attempts;
}

/// The seal goes first, so that what a crash leaves behind is not taken for a checkpoint.
void remove_attempt(const fs::path& path) {
  std::error_code error;
  fs::remove(path / seal_name, error);
  if (!error) fs::remove_all(path, error);
}

}  // namespace

fs::path Folder::path_of(const Label& label) const {
  return path_ / fmt::format("checkpoint-{}-{:016x}", label.sequence, label.nonce);
}

fs::path Folder::path_of(const Label& label, PartId part) const {
  return path_of(label) / fmt::format("part-{}", part);
}

void Folder::write(const Label& label, PartId part, std::span<const SavedBlock> blocks) const {
  std::error_code error;
  fs::create_directories(path_of(label), error);
  if (error) fail_to("make", path_of(label), error.value());
  write_file(path_of(label, part), label, part, blocks);
  flush_folder(path_of(label));
}

std::vector<RestoredBlock> Folder::read(const Label& label, PartId part) const {
  const fs::path path = path_of(label, part);
  return read_part(read_file(path), label, part, path.string());
}

void Folder::require_all_parts(const Label& label) const {
  for (PartId part = 0; part < label.parts; ++part) {
    if (::access(path_of(label, part).c_str(), R_OK) == 0) continue;
    fail(ErrorCode::bad_checkpoint, "all hosts must share {}, but this one cannot read {}",
         path_.string(), path_of(label, part).string());
  }
  flush_folder(path_);
  flush_folder(path_ / "..");
}

void Folder::seal(const Label& label) const {
  const fs::path draft = path_of(label) / "draft";
  const SavedBlock subject{.bytes = subject_};
  write_file(draft, label, seal_part, {&subject, 1});
  if (std::rename(draft.c_str(), (path_of(label) / seal_name).c_str()) != 0)
    fail_to("rename", draft);
  flush_folder(path_of(label));
}

std::optional<Label> Folder::newest() const {
  std::error_code error;
  auto attempts = attempts_in(path_, error);
  if (error && error != std::errc::no_such_file_or_directory) fail_to("read", path_, error.value());
  for (; !attempts.empty(); attempts.erase(std::prev(attempts.end()))) {
    const fs::path path = attempts.rbegin()->second / seal_name;
    if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) continue;
    const Contents seal = read_image(read_file(path), path.string());
    if (seal.part != seal_part || seal.blocks.size() != 1 || seal.label.parts > max_parts ||
        path != path_of(seal.label) / seal_name) {
      fail(ErrorCode::bad_checkpoint, "{} is not the seal of that checkpoint", path.string());
    }
    const auto text = seal.blocks.front().bytes.as<char>();
    if (const std::string_view subject(text.data(), text.size()); subject != subject_) {
      fail(ErrorCode::bad_checkpoint,
           "{} holds a checkpoint of {:?}, and this job is {:?}: use another folder",
           path_.string(), subject, subject_);
    }
    return seal.label;
  }
  return std::nullopt;
}

void Folder::remove(const Label& label) const { remove_attempt(path_of(label)); }

void Folder::remove_before(std::uint64_t sequence) const {
  std::error_code error;
  for (const auto& [number, path] : attempts_in(path_, error)) {
    if (number < sequence) remove_attempt(path);
  }
}

}  // namespace landfall::checkpoint
