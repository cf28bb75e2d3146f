#pragma once

#include <poll.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "os/descriptor.hpp"

namespace landfall::launch {

/// The descriptors that a loop waits for, and then those that are ready.
class Readiness {
 public:
  void add(const os::Descriptor& file, short events) {
    interests_.push_back({file.get(), events, 0});
  }
  void wait();
  [[nodiscard]] bool has(const os::Descriptor& file) const { return ready_.contains(file.get()); }

 private:
  std::vector<pollfd> interests_;
  std::set<int> ready_;
};

/// Either end of the connection between the launcher and an agent. It carries the standard streams
/// of many commands, each within a window of its own, so one that nobody reads holds up no other.
///
/// Nothing here waits. The caller must keep SIGPIPE away.
class Trunk {
 public:
  /// The argument of `landfall agent`, so that one of another format fails.
  static constexpr const char* format = "1";

  enum class Kind : std::uint16_t {
    start,  ///< The text has the command's words, with a zero between them.
    kill,
    exit,  ///< The text is the exit code.
    bytes,
    end,
    room,  ///< The text is a count of bytes that have been passed on.
  };

  struct Message {
    Kind kind;
    std::uint32_t command;
    std::string text{};
  };

  using Handler = std::function<void(const Message&)>;

  /// At the launcher's end, all before the agent's greeting is skipped, since a login may print
  /// something.
  Trunk(os::Descriptor input, os::Descriptor output, bool is_agent);

  void send(const Message& message) { send(message.kind, {message.command, 0}, message.text); }
  /// What is read from `file` goes to the other end's sink of the same command and stream.
  void add_source(std::uint32_t command, int stream, os::Descriptor file);
  void add_sink(std::uint32_t command, int stream, os::Descriptor file);
  /// Its sources end once they are empty, even if some process still has them open.
  void drain(std::uint32_t command);
  void remove(std::uint32_t command);
  [[nodiscard]] bool has_sources(std::uint32_t command) const;
  [[nodiscard]] bool has_unwritten_bytes(std::uint32_t command) const;

  void add_interests(Readiness& readiness) const;
  /// Moves the streams on, and gives the other messages to `handle`.
  void work(const Readiness& readiness, const Handler& handle);

  /// As if the other end had closed.
  void end();

  [[nodiscard]] bool is_greeted() const { return is_greeted_; }
  [[nodiscard]] std::chrono::steady_clock::time_point heard_at() const { return heard_at_; }
  /// Its sinks then pass on what they have, and end.
  [[nodiscard]] bool has_ended() const { return !input_; }

 private:
  using Stream = std::pair<std::uint32_t, int>;

  struct Source {
    os::Descriptor file;
    std::size_t room;
    bool is_draining = false;
  };

  struct Sink {
    os::Descriptor file;
    std::string bytes{};
    bool has_ended = false;
  };

  void send(Kind kind, Stream stream, std::string_view text);
  void receive(const Handler& handle);
  void take(Kind kind, Stream stream, std::string_view text);
  /// These return false once the stream is over.
  bool read_from(Stream stream, Source& source);
  bool write_to(Stream stream, Sink& sink);

  os::Descriptor input_;
  os::Descriptor output_;
  bool is_greeted_;
  std::chrono::steady_clock::time_point heard_at_ = std::chrono::steady_clock::now();
  std::string received_;
  std::string unsent_;
  std::map<Stream, Source> sources_;
  std::map<Stream, Sink> sinks_;
};

}  // namespace landfall::launch
