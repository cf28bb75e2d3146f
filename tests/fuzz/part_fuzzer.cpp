#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>

#include "checkpoint/image.hpp"
#include "replay/plan/part_file.hpp"

using namespace landfall;

/// The input is noise laid over a sound part, which then gets a new checksum. The file is refused,
/// or gives a part that is no larger than itself.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  const auto folder =
      std::filesystem::temp_directory_path() / ("part-fuzzer-" + std::to_string(::getpid()));
  replay::write_part(folder, {.tasks = {{}}, .blocks = {{}}, .inputs = {0}, .sends = {{}}});
  std::ifstream sound(replay::part_path(folder, 0));
  std::string bytes(std::istreambuf_iterator<char>(sound), {});
  bytes.resize(bytes.size() - sizeof(std::uint64_t));
  std::ranges::transform(bytes, std::span(data, size), bytes.begin(), std::bit_xor<char>());
  wire::append(bytes, wire::bytes_of(checkpoint::crc64(std::as_bytes(std::span(bytes)))));
  std::ofstream(replay::part_path(folder, 0)) << bytes;
  try {
    replay::write_part(folder, replay::read_part(folder, 0));
    if (std::filesystem::file_size(replay::part_path(folder, 0)) > bytes.size()) std::abort();
  } catch (const std::runtime_error& refusal) {
    if (!std::string_view(refusal.what()).ends_with("run `landfall prepare` again")) throw;
  }
  std::filesystem::remove_all(folder);
  return 0;
}
