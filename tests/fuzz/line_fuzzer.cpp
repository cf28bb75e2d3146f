#include "membership/line.hpp"
#include "membership/messages.hpp"
#include "tests/fuzz/stream.hpp"
#include "wire/checksum.hpp"

using namespace landfall;
using membership::Line;

namespace {

template <typename Message>
std::size_t count_messages(std::string_view input) {
  test::Stream stream;
  Line line(std::move(stream.parsers_end));
  std::size_t messages = 0;
  stream.feed(input, [&] {
    while (line.receive<Message>()) ++messages;
  });
  if (line.is_open()) std::abort();
  return messages;
}

template <typename Message>
void read_as(std::string_view bytes) {
  count_messages<Message>(bytes);
  const std::optional<Message> message = wire::unpack<Message>(bytes);
  const std::string again = message ? wire::pack(*message) : "";
  if (message && wire::pack(wire::unpack<Message>(again).value()) != again) std::abort();

  std::string sealed(1, bytes.front());
  const auto body = std::as_bytes(std::span(bytes));
  wire::append(sealed, wire::bytes_of(std::array{static_cast<std::uint32_t>(bytes.size()),
                                                 wire::checksum(body)}));
  wire::append(sealed, body);
  if (count_messages<Message>(sealed) != (message ? 1 : 0)) std::abort();
}

}  // namespace

/// The input comes over a line to the keeper, either way, as it is and behind a sound header. It is
/// refused, or gives a message that survives being written again.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  if (size == 0) return 0;
  read_as<membership::Request>({data, size});
  read_as<membership::Reply>({data, size});
  return 0;
}
