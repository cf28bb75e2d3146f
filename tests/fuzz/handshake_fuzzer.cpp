#include <cstdlib>

#include "tests/bootstrap/handshake_pair.hpp"

/// The input is noise laid over an honest handshake. No damaged greeting may be taken, and
/// without noise both sides must finish.
extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  if (size == 0) return 0;
  const std::span noise(data + 1, size - 1);
  landfall::test::HandshakePair pair("the arrivals", "the roster");
  constexpr std::size_t knock_place = sizeof(landfall::wire::Challenge);
  constexpr std::size_t reports_start = knock_place + 1 + 2 * sizeof(landfall::wire::Greeting);
  bool is_clean = true;
  bool has_clean_greetings = true;
  pair.run(std::to_integer<std::size_t>(data[0]) + 1, [&](std::size_t place, std::byte byte) {
    if (place >= noise.size() || noise[place] == std::byte{0}) return byte;
    is_clean = false;
    const std::byte damaged = byte ^ noise[place];
    // The knock is not signed, and either valid one will do.
    const bool is_still_a_knock = place == knock_place && landfall::wire::is_knock(damaged);
    has_clean_greetings &= place >= reports_start || is_still_a_knock;
    return damaged;
  });
  if (is_clean && !(pair.dialler.finished() && pair.acceptor.finished())) std::abort();
  if (!has_clean_greetings && pair.dialler.finished()) std::abort();
  if (pair.was_asked && pair.acceptor.received().greeting.job_size != 7) std::abort();
  return 0;
}
