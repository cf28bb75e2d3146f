#pragma once

#include <algorithm>
#include <functional>
#include <string>

#include "wire/handshake.hpp"

namespace landfall::test {

/// Both sides of a handshake, joined in memory.
struct HandshakePair {
  /// Sees each byte in transit, with its place among all that either side has sent.
  using Channel = std::function<std::byte(std::size_t place, std::byte)>;

  HandshakePair(const std::string& question, const std::string& answer,
                wire::Verdict verdict = wire::Verdict::accepted, wire::Secret dialler_secret = {1})
      : dialler(dialler_secret, wire::Nonce{2}, wire::Letter{{.job_size = 7}, question}),
        acceptor(wire::Secret{1}, wire::Nonce{3}, [=, this](const wire::Greeting&) {
          was_asked = true;
          return wire::Letter{{.verdict = verdict}, answer};
        }) {}

  /// Runs until neither side can go on, `step_bytes` at a time.
  void run(std::size_t step_bytes, const Channel& channel = {}) {
    while (carry(acceptor, dialler, step_bytes, channel) ||
           carry(dialler, acceptor, step_bytes, channel)) {
    }
  }

  bool carry(wire::Handshake& from, wire::Handshake& to, std::size_t step_bytes,
             const Channel& channel) {
    const std::size_t bytes = std::min({from.output().size(), to.input().size(), step_bytes});
    for (std::size_t i = 0; i < bytes; ++i, ++carried_bytes) {
      to.input()[i] = channel ? channel(carried_bytes, from.output()[i]) : from.output()[i];
    }
    from.wrote(bytes);
    if (bytes > 0) to.read(bytes);
    return bytes > 0;
  }

  wire::Handshake dialler;
  wire::Handshake acceptor;
  bool was_asked = false;
  std::size_t carried_bytes = 0;
};

}  // namespace landfall::test
