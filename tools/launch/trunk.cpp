#include "launch/trunk.hpp"

#include <absl/strings/numbers.h>
#include <fcntl.h>

#include <array>

#include "wire/layout.hpp"

namespace landfall::launch {
namespace {

constexpr std::string_view greeting = "landfall-agent-is-ready\n";
constexpr std::size_t window_bytes = 256 << 10;

struct Header {
  std::uint32_t command;
  std::uint32_t text_bytes;
  Trunk::Kind kind;
  std::uint16_t stream;
};

os::Descriptor without_waiting(os::Descriptor file) {
  ::fcntl(file.get(), F_SETFL, ::fcntl(file.get(), F_GETFL) | O_NONBLOCK);
  return file;
}

/// Appends up to `most` bytes. Returns how many, or -1 if there are none yet. An error is an end.
ssize_t read_some(const os::Descriptor& file, std::size_t most, std::string& into) {
  std::array<char, 64 << 10> bytes;
  const ssize_t count = ::read(file.get(), bytes.data(), std::min(most, bytes.size()));
  if (count < 0) return errno == EAGAIN || errno == EINTR ? -1 : 0;
  into.append(bytes.data(), count);
  return count;
}

/// Returns how many have left `bytes`. An error takes all, since nobody will read them.
std::size_t write_some(const os::Descriptor& file, std::string& bytes) {
  if (bytes.empty()) return 0;
  const ssize_t written = ::write(file.get(), bytes.data(), bytes.size());
  if (written < 0 && (errno == EAGAIN || errno == EINTR)) return 0;
  const std::size_t count = written < 0 ? bytes.size() : written;
  bytes.erase(0, count);
  return count;
}

auto streams_of(auto& streams, std::uint32_t command) {
  return std::pair(streams.lower_bound({command, 0}), streams.lower_bound({command + 1, 0}));
}

}  // namespace

void Readiness::wait() {
  ::poll(interests_.data(), interests_.size(), -1);
  for (const pollfd& interest : interests_) {
    if (interest.revents != 0) ready_.insert(interest.fd);
  }
}

Trunk::Trunk(os::Descriptor input, os::Descriptor output, bool is_agent)
    : input_(without_waiting(std::move(input))),
      output_(without_waiting(std::move(output))),
      is_greeted_(is_agent),
      unsent_(is_agent ? greeting : "") {}

void Trunk::send(Kind kind, Stream stream, std::string_view text) {
  wire::append(unsent_, wire::bytes_of(Header{stream.first, static_cast<std::uint32_t>(text.size()),
                                              kind, static_cast<std::uint16_t>(stream.second)}));
  unsent_ += text;
}

void Trunk::add_source(std::uint32_t command, int stream, os::Descriptor file) {
  sources_.emplace(Stream{command, stream}, Source{without_waiting(std::move(file)), window_bytes});
}

void Trunk::add_sink(std::uint32_t command, int stream, os::Descriptor file) {
  sinks_.emplace(Stream{command, stream}, Sink{without_waiting(std::move(file))});
}

void Trunk::drain(std::uint32_t command) {
  for (auto [next, end] = streams_of(sources_, command); next != end; ++next)
    next->second.is_draining = true;
}

void Trunk::remove(std::uint32_t command) {
  const auto sources = streams_of(sources_, command);
  sources_.erase(sources.first, sources.second);
  const auto sinks = streams_of(sinks_, command);
  sinks_.erase(sinks.first, sinks.second);
}

bool Trunk::has_sources(std::uint32_t command) const {
  const auto [begin, end] = streams_of(sources_, command);
  return begin != end;
}

bool Trunk::has_unwritten_bytes(std::uint32_t command) const {
  const auto [begin, end] = streams_of(sinks_, command);
  return std::any_of(begin, end, [](const auto& sink) { return !sink.second.bytes.empty(); });
}

void Trunk::add_interests(Readiness& readiness) const {
  if (input_) readiness.add(input_, POLLIN);
  bool has_output = !unsent_.empty();
  for (const auto& [stream, source] : sources_) {
    if (source.room == 0) continue;
    readiness.add(source.file, POLLIN);
    has_output = has_output || source.is_draining;
  }
  if (has_output) readiness.add(output_, POLLOUT);
  for (const auto& [stream, sink] : sinks_) {
    if (!sink.bytes.empty()) readiness.add(sink.file, POLLOUT);
  }
}

void Trunk::work(const Readiness& readiness, const Handler& handle) {
  if (readiness.has(input_)) receive(handle);
  for (auto next = sources_.begin(); next != sources_.end();) {
    auto& [stream, source] = *next;
    const bool is_due = source.room > 0 && (source.is_draining || readiness.has(source.file));
    next = !is_due || read_from(stream, source) ? std::next(next) : sources_.erase(next);
  }
  for (auto next = sinks_.begin(); next != sinks_.end();)
    next = write_to(next->first, next->second) ? std::next(next) : sinks_.erase(next);
  write_some(output_, unsent_);
}

void Trunk::end() {
  input_ = {};
  sources_.clear();
  for (auto& [stream, sink] : sinks_) sink.has_ended = true;
}

void Trunk::receive(const Handler& handle) {
  heard_at_ = std::chrono::steady_clock::now();
  if (read_some(input_, window_bytes, received_) == 0) end();
  std::string_view rest = received_;
  if (!is_greeted_) {
    const std::size_t at = rest.find(greeting);
    if (at == std::string_view::npos) return;
    rest.remove_prefix(at + greeting.size());
    is_greeted_ = true;
  }
  while (rest.size() >= sizeof(Header)) {
    const auto header = wire::load<Header>(std::as_bytes(std::span(rest)));
    if (rest.size() - sizeof header < header.text_bytes) break;
    const std::string_view text = rest.substr(sizeof header, header.text_bytes);
    if (header.kind <= Kind::exit) {
      handle({header.kind, header.command, std::string(text)});
    } else {
      take(header.kind, {header.command, header.stream}, text);
    }
    rest.remove_prefix(sizeof header + text.size());
  }
  received_.erase(0, received_.size() - rest.size());
}

void Trunk::take(Kind kind, Stream stream, std::string_view text) {
  if (const auto source = sources_.find(stream); source != sources_.end()) {
    if (std::size_t count = 0; absl::SimpleAtoi(std::string(text), &count))
      source->second.room += count;
  } else if (const auto sink = sinks_.find(stream); sink != sinks_.end()) {
    sink->second.bytes += text;
    sink->second.has_ended = kind == Kind::end;
  }
}

bool Trunk::read_from(Stream stream, Source& source) {
  std::string bytes;
  const ssize_t count = read_some(source.file, source.room, bytes);
  if (count < 0 && !source.is_draining) return true;
  source.room -= bytes.size();
  send(count > 0 ? Kind::bytes : Kind::end, stream, bytes);
  return count > 0;
}

bool Trunk::write_to(Stream stream, Sink& sink) {
  if (const std::size_t count = write_some(sink.file, sink.bytes); count > 0)
    send(Kind::room, stream, std::to_string(count));
  return !sink.has_ended || !sink.bytes.empty();
}

}  // namespace landfall::launch
