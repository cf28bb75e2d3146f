#include "membership/hotline.hpp"
#include "tests/fuzz/stream.hpp"
#include "wire/checksum.hpp"

using namespace landfall;
using membership::Hotline;

namespace {

std::size_t count_letters(std::string_view input) {
  test::Stream stream;
  Hotline line(std::move(stream.parsers_end));
  std::size_t letters = 0;
  stream.feed(input, [&] {
    while (line.receive()) ++letters;
  });
  if (line.state() == Hotline::State::open) std::abort();
  return letters;
}

}  // namespace

/// The input comes over a keeper's hotline, as it is and behind a sound header. Then it is a letter
/// if it can hold a greeting.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  if (size == 0) return 0;
  count_letters({data, size});

  std::string sealed(data, 1);
  const auto body = std::as_bytes(std::span(data, size));
  wire::append(sealed,
               wire::bytes_of(std::array{static_cast<std::uint32_t>(size), wire::checksum(body)}));
  wire::append(sealed, body);
  if (count_letters(sealed) != (size >= sizeof(wire::Greeting) ? 1 : 0)) std::abort();
  return 0;
}
