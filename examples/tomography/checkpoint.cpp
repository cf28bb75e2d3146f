#include "checkpoint.hpp"

#include <boost/crc.hpp>
#include <fstream>
#include <stdexcept>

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

}  // namespace

void save_checkpoint(const Writer& writer, const State& state) {
  const Checkpoint checkpoint{state, checksum_of(state)};
  writer.write(checkpoint_name, {reinterpret_cast<const char*>(&checkpoint), sizeof(checkpoint)});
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
