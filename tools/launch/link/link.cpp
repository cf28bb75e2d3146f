#include "launch/link/link.hpp"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "bootstrap/secret.hpp"
#include "bootstrap/text.hpp"
#include "launch/process/system.hpp"
#include "wire/layout.hpp"

namespace landfall::launch {
namespace {

constexpr std::string_view line_start = "landfall-agent:";
/// Above that of a setup with the largest hosts file.
constexpr std::size_t longest_line_bytes = 64 << 20;
/// A longer message, such as an old job's ledger, goes in pieces.
constexpr std::size_t longest_piece_bytes = 1 << 20;

struct Header {
  std::uint64_t sent;
  std::uint64_t received;
  std::uint64_t number;
  std::uint64_t text_bytes;
  std::uint64_t author;
  Message::Kind kind;
  Rank rank;
  std::uint32_t process;
  std::uint32_t stream;
};

std::string bytes_of(const Message& message, std::uint64_t author) {
  std::string bytes;
  wire::append(bytes, wire::bytes_of(Header{message.sent, message.received, message.number,
                                            message.text.size(), author, message.kind, message.rank,
                                            message.process, message.stream}));
  bytes += message.text;
  return bytes;
}

/// Empty for a message of this `reader`'s own, as a terminal on the way may echo.
std::optional<Message> message_in(const std::string& bytes, std::uint64_t reader) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  const auto header = wire::load<Header>(std::as_bytes(std::span(bytes)));
  if (header.text_bytes != bytes.size() - sizeof header || header.author == reader)
    return std::nullopt;
  return Message{header.kind,   header.rank,    header.process,
                 header.stream, header.number,  bytes.substr(sizeof header),
                 header.sent,   header.received};
}

void stop_waiting(const os::Descriptor& file) {
  if (file) ::fcntl(file.get(), F_SETFL, ::fcntl(file.get(), F_GETFL) | O_NONBLOCK);
}

}  // namespace

Poller::Poller() : epoll_(checked(::epoll_create1(EPOLL_CLOEXEC), "watch the agents' links")) {}

void Poller::add(int file, std::uint64_t key) const {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = key}};
  ::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, file, &event);  // A plain file needs none.
}

std::vector<std::uint64_t> Poller::take() const {
  std::array<epoll_event, 256> events;
  std::vector<std::uint64_t> keys(
      std::max(::epoll_wait(epoll_.get(), events.data(), events.size(), 0), 0));
  for (std::size_t i = 0; i < keys.size(); ++i) keys[i] = events.at(i).data.u64;
  return keys;
}

Carrier::Carrier(os::Descriptor input, os::Descriptor output)
    : input_(std::move(input)),
      output_(std::move(output)),
      author_(bootstrap::random_value<std::uint64_t>() | 1) {
  stop_waiting(input_);
  stop_waiting(output_);
  // Over TCP, each record of the ledger would otherwise wait 40 ms for an acknowledgement.
  const int yes = 1;
  ::setsockopt(input_.get(), IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes);
}

std::string Carrier::line_of(const Message& message, std::uint64_t author) {
  return std::string(line_start) + absl::Base64Escape(bytes_of(message, author)) + '\n';
}

/// A message of which a piece is damaged is dropped, as a damaged line is.
std::optional<Message> Carrier::decode(std::string_view line) {
  std::string bytes;
  line = bootstrap::trim(line);
  if (!absl::Base64Unescape({line.data(), line.size()}, &bytes)) return std::nullopt;
  std::optional<Message> message = message_in(bytes, author_);
  if (!message || message->kind != Message::Kind::piece) return message;
  if (message->number == 0) pieces_.clear();
  if (message->number == pieces_.size()) pieces_ += message->text;
  return message->stream == 0 ? std::nullopt : message_in(std::exchange(pieces_, {}), author_);
}

void Carrier::watch(const Poller& poller, std::uint64_t key) const {
  poller.add(input_.get(), key);
  if (output_) poller.add(output_.get(), key);
}

void Carrier::use_as_a_lifeline() const {
  const int yes = 1;
  const int idle_seconds = 30;
  const linger in_order{};
  ::setsockopt(input_.get(), SOL_SOCKET, SO_LINGER, &in_order, sizeof in_order);
  // Firewalls forget a connection that has been silent for some minutes.
  ::setsockopt(input_.get(), SOL_SOCKET, SO_KEEPALIVE, &yes, sizeof yes);
  ::setsockopt(input_.get(), IPPROTO_TCP, TCP_KEEPIDLE, &idle_seconds, sizeof idle_seconds);
}

void Carrier::send(const Message& message) {
  if (is_closed()) return;
  if (message.text.size() <= longest_piece_bytes) {
    unsent_ += line_of(message, author_);
    return write();
  }
  const std::string bytes = bytes_of(message, author_);
  for (std::size_t at = 0; at < bytes.size(); at += longest_piece_bytes) {
    unsent_ += line_of({.kind = Message::Kind::piece,
                        .stream = at + longest_piece_bytes >= bytes.size() ? 1U : 0U,
                        .number = at,
                        .text = bytes.substr(at, longest_piece_bytes)},
                       author_);
    write();
  }
}

/// An error drops the bytes. What has happened shows in the input.
void Carrier::write() {
  const int file = (output_ ? output_ : input_).get();
  std::string_view rest = std::string_view(unsent_).substr(written_);
  while (!rest.empty()) {
    ssize_t count = ::send(file, rest.data(), rest.size(), MSG_NOSIGNAL);
    if (count < 0 && errno == ENOTSOCK) count = ::write(file, rest.data(), rest.size());
    if (count < 0 && errno == EAGAIN) break;
    has_failed_ |= count < 0;
    rest.remove_prefix(count < 0 ? rest.size() : count);
  }
  written_ = unsent_.size() - rest.size();
  // Moving the rest after each write would take time by the square of a long message's size.
  if (written_ >= rest.size()) unsent_.erase(0, std::exchange(written_, 0));
  if (unsent_.empty()) unsent_.shrink_to_fit();  // Each of thousands may have had the whole ledger.
}

std::size_t Carrier::work(const std::function<void(const Message&)>& on_message,
                          const TextHandler& on_text) {
  write();
  std::size_t total = 0;
  std::array<char, 64 << 10> bytes;
  while (input_) {
    const ssize_t count = TEMP_FAILURE_RETRY(::read(input_.get(), bytes.data(), bytes.size()));
    if (count < 0 && errno == EAGAIN) break;
    std::size_t end = received_.size();
    if (count > 0 && end < longest_line_bytes) {
      total += count;
      received_.append(bytes.data(), count);
    } else {
      has_read_the_end_ = count == 0;
      close();
      if (end > 0) received_ += '\n';
    }
    std::size_t begin = 0;
    for (; (end = received_.find('\n', end)) != std::string::npos; begin = ++end) {
      const std::string_view line = std::string_view(received_).substr(begin, end - begin);
      const std::size_t at = line.find(line_start);
      if (on_text && at > 0) on_text(line.substr(0, at));
      if (at == std::string_view::npos) continue;
      if (const auto message = decode(line.substr(at + line_start.size()))) on_message(*message);
    }
    received_.erase(0, begin);
  }
  return total;
}

void Carrier::close() {
  input_ = {};
  output_ = {};
  unsent_.clear();
  written_ = 0;
}

void Link::attach(std::shared_ptr<Carrier> carrier) {
  carrier_ = std::move(carrier);
  for (Message& message : unconfirmed_) transmit(message);
}

void Link::send(Message message) {
  message.sent = ++sent_;
  transmit(unconfirmed_.emplace_back(std::move(message)));
}

void Link::send_pulse(std::uint64_t number) {
  Message pulse{.number = number, .sent = sent_};
  transmit(pulse);
}

void Link::transmit(Message& message) {
  if (!carrier_) return;
  message.received = confirmed_ = received_;
  carrier_->send(message);
}

bool Link::accept(const Message& message) {
  while (!unconfirmed_.empty() && unconfirmed_.front().sent <= message.received)
    unconfirmed_.pop_front();
  const bool is_counted = message.kind >= Message::Kind::start;
  if (message.sent > received_ + (is_counted ? 1 : 0) && carrier_) carrier_->close();
  if (!is_counted || message.sent != received_ + 1) return false;
  ++received_;
  return true;
}

}  // namespace landfall::launch
