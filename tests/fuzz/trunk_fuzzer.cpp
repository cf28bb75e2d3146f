#include <unistd.h>

#include "launch/trunk.hpp"
#include "tests/fuzz/stream.hpp"

/// The input comes to the launcher from an agent, and the other way. Each end has a command's
/// streams open, and must see the trunk end.
extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  using namespace landfall;
  for (const bool is_agent : {false, true}) {
    test::Stream input;
    test::Stream output;
    test::Stream source;
    test::Stream sink;
    launch::Trunk trunk(std::move(input.parsers_end), std::move(output.parsers_end), is_agent);
    trunk.add_source(0, STDOUT_FILENO, std::move(source.parsers_end));
    trunk.add_sink(0, STDIN_FILENO, std::move(sink.parsers_end));
    input.feed({data, size}, [&] {
      launch::Readiness readiness;
      trunk.add_interests(readiness);
      readiness.wait();
      trunk.work(readiness, [&](const launch::Trunk::Message& message) {
        if (message.text.size() > size) std::abort();
        if (message.kind == launch::Trunk::Kind::kill) trunk.remove(message.command);
        if (message.kind == launch::Trunk::Kind::exit) trunk.drain(message.command);
      });
    });
    if (!trunk.has_ended()) std::abort();
  }
  return 0;
}
