#pragma once

#include <poll.h>

#include <optional>
#include <string>
#include <string_view>

#include "os/descriptor.hpp"
#include "wire/codec.hpp"

namespace landfall::membership {

/// Either end of a connection to the keeper, after its handshake. Each message follows its length
/// and its checksum. Nothing here waits.
///
/// An end resets the connection when it is dropped, so only the death of its process can end a line
/// in order.
class Line {
 public:
  enum class State : std::uint8_t {
    open,
    ended,  ///< In order, so all that was sent has been received.
    broken,
  };

  explicit Line(os::Descriptor socket);
  Line(Line&&) = default;
  ~Line() { break_off(); }

  /// What the socket has no room for is left for `flush`.
  template <typename Message>
  void send(const Message& message) {
    send_bytes(wire::pack(message));
  }
  void flush();
  /// It may read beyond this message, so go on until there is none or no input is left.
  template <typename Message>
  std::optional<Message> receive() {
    const std::optional<std::string> bytes = receive_bytes();
    std::optional<Message> message = bytes ? wire::unpack<Message>(*bytes) : std::nullopt;
    if (bytes && !message) break_off();
    return message;
  }
  void break_off();
  /// What has been sent still arrives.
  void end_in_order() { socket_ = {}; }

  [[nodiscard]] bool is_open() const { return state_ == State::open; }
  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool has_input() const { return !input_.empty(); }
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  [[nodiscard]] std::uint64_t moved_bytes() const { return moved_bytes_; }
  [[nodiscard]] pollfd interest() const {
    return {socket_.get(), static_cast<short>(has_output() ? POLLIN | POLLOUT : POLLIN), 0};
  }

 private:
  void send_bytes(std::string_view body);
  std::optional<std::string> receive_bytes();
  bool read_more();

  os::Descriptor socket_;
  std::string input_, output_;
  std::uint64_t moved_bytes_ = 0;
  State state_ = State::open;
};

}  // namespace landfall::membership
