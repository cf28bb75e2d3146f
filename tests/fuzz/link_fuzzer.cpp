#include "launch/link/link.hpp"
#include "tests/fuzz/stream.hpp"

/// The input comes to either end of an agent's link, as it is and as the text of a message. That
/// must arrive whole and once, whatever has come before it.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace landfall;
  using launch::Message;
  test::Stream stream;
  launch::Carrier carrier(std::move(stream.parsers_end));
  const Message last{.kind = Message::Kind::output, .text = {data, size}, .sent = 1};
  Message received;
  stream.feed(last.text + '\n' + launch::Carrier::line_of(last), [&] {
    carrier.work([&](const Message& message) { received = message; }, [](std::string_view) {});
  });
  if (!carrier.is_closed() || received.text != last.text) std::abort();
  launch::Link link;
  if (!link.accept(received) || link.accept(received)) std::abort();
  return 0;
}
