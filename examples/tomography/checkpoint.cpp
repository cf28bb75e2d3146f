#include "checkpoint.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <boost/crc.hpp>
#include <cerrno>
#include <fstream>
#include <stdexcept>
#include <system_error>

namespace tomography {
namespace {

struct Checkpoint {
  State state;
  std::uint64_t checksum = 0;
};

std::uint64_t checksum_of(const State& state) {
  boost::crc_32_type crc;
  crc.process_bytes(&state, sizeof(state));
  return crc.checksum();
}

void flush_to_disk(const std::filesystem::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
  const int error = descriptor >= 0 && ::fsync(descriptor) == 0 ? 0 : errno;
  if (descriptor >= 0) ::close(descriptor);
  if (error != 0) throw std::system_error(error, std::generic_category(), path);
}

}  // namespace

void write_safely(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path draft = path.string() + ".draft";
  std::ofstream file(draft, std::ios::binary);
  file << contents;
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category(), draft);
  flush_to_disk(draft);
  std::filesystem::rename(draft, path);
  flush_to_disk(std::filesystem::absolute(path).parent_path());
}

void save_checkpoint(const std::filesystem::path& path, const State& state) {
  const Checkpoint checkpoint{state, checksum_of(state)};
  write_safely(path, {reinterpret_cast<const char*>(&checkpoint), sizeof(checkpoint)});
}

std::optional<State> load_checkpoint(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  Checkpoint checkpoint;
  std::ifstream file(path, std::ios::binary);
  file.read(reinterpret_cast<char*>(&checkpoint), sizeof(checkpoint));
  if (!file || checkpoint.checksum != checksum_of(checkpoint.state)) {
    throw std::runtime_error(path.string() + " is damaged or unreadable; remove it to start again");
  }
  return checkpoint.state;
}

}  // namespace tomography
