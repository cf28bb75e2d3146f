#include <cstdlib>

#include "tests/sim/rogue.hpp"
#include "wire/frame.hpp"

/// The input is parsed as frames, as it is and with its first header sealed. Then it is the script
/// of a rogue member, which reaches the engine behind the checksums.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  using namespace landfall;
  std::vector<std::byte> bytes(data, data + size);
  const auto parse_within_bounds = [&] {
    const wire::Parsed parsed = wire::parse(bytes, 0);
    if (parsed.status == wire::Parsed::Status::whole && parsed.length() > size) std::abort();
  };
  parse_within_bounds();
  if (size >= sizeof(wire::Frame)) {
    auto frame = wire::load<wire::Frame>(bytes);
    wire::seal(frame, 0);
    std::memcpy(bytes.data(), &frame, sizeof frame);
    parse_within_bounds();
  }

  for (const sim::Violation& violation : sim::play_rogue({data, size})) {
    fmt::print(stderr, "{}: {}\n", violation.rule, violation.text);
    std::abort();
  }
  return 0;
}
