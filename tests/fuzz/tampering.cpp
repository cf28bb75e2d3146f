#include "tests/fuzz/tampering.hpp"

#include <mutex>

#include "node/inner_posts.hpp"

namespace landfall::test {

// The linker's `--wrap` sends the library's calls of `detail::send` here.
decltype(detail::send) real_send __asm__("__real_" INNER_SEND);
decltype(detail::send) wrapped_send __asm__("__wrap_" INNER_SEND);

namespace {

struct Change {
  int messages_before = -1;
  unsigned offset = 0;
  std::array<std::uint8_t, 4> noise{};
  int more_bytes = 0;
};

std::mutex mutex;
Change next_change;

std::optional<Change> take_change_if_due() {
  const std::scoped_lock lock(mutex);
  return next_change.messages_before-- == 0 ? std::optional(next_change) : std::nullopt;
}

}  // namespace

void tamper_with_one_of(unsigned messages, sim::Choices& script) {
  const std::scoped_lock lock(mutex);
  next_change = {static_cast<int>(script.below(messages)),
                 script.below(256),
                 {script.any<std::uint8_t>(), script.mostly<std::uint8_t>(0),
                  script.mostly<std::uint8_t>(0), script.mostly<std::uint8_t>(0)},
                 script.one_in(4) ? script.pick({-1000, -8, -1, 1, 8}) : 0};
}

OperationId wrapped_send(const Channel& channel, Rank destination, Tag tag,
                         std::span<const ConstBuffer> pieces, Callback callback,
                         PostOptions options, detail::Extras extras) {
  const std::optional<Change> change = take_change_if_due();
  if (!change)
    return real_send(channel, destination, tag, pieces, std::move(callback), options, extras);
  const auto bytes = std::make_shared<std::vector<std::byte>>();
  for (const ConstBuffer& piece : pieces)
    bytes->insert(bytes->end(), piece.bytes().begin(), piece.bytes().end());
  bytes->resize(std::max<std::ptrdiff_t>(std::ssize(*bytes) + change->more_bytes, 0));
  for (std::size_t at = change->offset; const std::uint8_t noise : change->noise) {
    if (!bytes->empty()) (*bytes)[at++ % bytes->size()] ^= std::byte{noise};
  }
  const ConstBuffer changed(*bytes);
  auto keep = [bytes, callback = std::move(callback)](Completion done) mutable {
    if (callback) callback(std::move(done));
  };
  return real_send(channel, destination, tag, {&changed, 1}, std::move(keep), options, extras);
}

}  // namespace landfall::test
