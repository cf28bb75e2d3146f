#include "launch/output/output_folder.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <algorithm>
#include <fstream>

#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/text.hpp"
#include "launch/base/printing.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;

constexpr std::array stream_names{"output", "errors"};

}  // namespace

std::string OutputFile::name() const {
  return term <= 1 ? stream_names.at(stream) : fmt::format("{}.{}", stream_names.at(stream), term);
}

std::uint64_t size_in(const OutputSizes& sizes, const OutputFile& file) {
  const auto found = sizes.find(file);
  return found == sizes.end() ? 0 : found->second;
}

bool covers(const OutputSizes& copy, const OutputSizes& sizes) {
  return std::ranges::all_of(
      sizes, [&](const auto& each) { return size_in(copy, each.first) >= each.second; });
}

OutputSizes output_in(const fs::path& folder) {
  OutputSizes sizes;
  for (const std::string& name : bootstrap::PrivateFolder(folder).names()) {
    const auto term = bootstrap::parse_number<std::uint32_t>(name.substr(name.find('.') + 1));
    for (const std::uint32_t stream : {0, 1}) {
      const OutputFile file{term.value_or(1), stream};
      if (name == file.name()) sizes[file] = size_of(folder / name);
    }
  }
  return sizes;
}

bool is_running_in(const fs::path& folder) {
  const os::Descriptor running(::open((folder / running_file).c_str(), O_RDWR | O_CLOEXEC));
  return running && ::flock(running.get(), LOCK_EX | LOCK_NB) != 0;
}

void claim_detached_folder(const AgentSetup& setup) {
  bootstrap::PrivateFolder folder(setup.job_dir);
  folder.claim();
  const std::optional<std::string> record = folder.read(record_file);
  if (record == setup.record) return folder.seal();
  if (record ? is_running_in(folder.path()) : !output_in(folder.path()).empty())
    throw std::runtime_error("another job has the folder " + folder.path());
  // The user need not know which hosts an earlier job has left copies on.
  if (record) {
    fs::rename(folder.path(), fmt::format("{}.before-{:016x}", folder.path(), setup.launch));
    folder.claim();
  }
  folder.seal();
  folder.write_once(record_file, setup.record);
}

void write_status(const AgentSetup& setup, int status) {
  if (is_own_folder(setup))
    bootstrap::PrivateFolder(setup.job_dir).write(status_file, fmt::format("{}\n", status));
}

void mark_as_lasting(const AgentSetup& setup, bool is_lasting) {
  const fs::path path = fs::path(setup.job_dir) / lasting_file;
  if (is_lasting) {
    const os::Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  } else {
    ::unlink(path.c_str());
  }
}

void tie_streams_to(const fs::path& folder, std::uint32_t term) {
  tie_to_file(stdout, folder / OutputFile{term, 0}.name());
  tie_to_file(stderr, folder / OutputFile{term, 1}.name());
}

std::uint64_t size_of(const fs::path& file) {
  std::error_code is_missing;
  const std::uint64_t size = fs::file_size(file, is_missing);
  return is_missing ? 0 : size;
}

bool is_own_folder(const AgentSetup& setup) {
  return contents_of(fs::path(setup.job_dir) / record_file) == setup.record;
}

std::optional<std::string> read_piece(const fs::path& file, std::uint64_t from, std::uint64_t end) {
  std::string bytes(std::min(end - std::min(from, end), most_bytes_in_a_piece), '\0');
  std::ifstream input(file);
  input.seekg(static_cast<std::streamoff>(from)).read(bytes.data(), std::ssize(bytes));
  if (input.gcount() < std::ssize(bytes)) return std::nullopt;
  return bytes;
}

std::uint64_t write_piece(const fs::path& folder, const Message& piece) {
  const fs::path path = folder / OutputFile{piece.process, piece.stream}.name();
  const os::Descriptor file(
      checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "copy the output"));
  const auto size = [&] { return static_cast<std::uint64_t>(::lseek(file.get(), 0, SEEK_END)); };
  const std::uint64_t before = size();
  const bool was_there = before >= piece.number + piece.text.size();
  if (before >= piece.number && !was_there) {
    const auto at = static_cast<off_t>(piece.number);
    const bool is_written = ::pwrite(file.get(), piece.text.data(), piece.text.size(), at) > 0;
    checked(is_written ? 0 : -1, "copy the output");
  }
  const std::uint64_t written = size();
  const bool is_synced = sync_file(file.get()) && (piece.number > 0 || sync_names_in(folder));
  if (is_synced) return written;
  // The bytes that a failed sync has dropped must not count when the file is next measured.
  const int error = errno;
  if (!was_there) std::ignore = ::ftruncate(file.get(), static_cast<off_t>(before));
  throw std::system_error(error, std::generic_category(), "cannot sync a copy of the output");
}

}  // namespace landfall::launch
