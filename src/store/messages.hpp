#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include "landfall/store.hpp"
#include "node/site.hpp"

// What the stores of a job say to each other. docs/internals/store.md shows the exchanges.

namespace landfall::store {

/// One publication of a block. No two have the same edition, whatever their keys.
struct Edition {
  std::uint64_t version = 0;
  Rank owner = 0;
  std::uint32_t generation = 0;

  auto operator<=>(const Edition&) const = default;
};

// From a key to an edition.

struct Ask {
  std::uint64_t id;
  BlockKey key;
  std::int32_t priority = 0;
  std::uint32_t unused = 0;
};
/// Takes back an `Ask`.
struct Forget {
  std::uint64_t id;
  BlockKey key;
};
/// Answers an `Ask`. The bytes of a small block follow in the same message.
struct Grant {
  std::uint64_t id;
  BlockKey key;
  Edition edition;
  std::uint64_t size;
};
/// The owner had no room for an `Ask`, and has now published a key of the same bucket.
struct AskAgain {
  std::uint64_t bucket;
};

/// Follows every `asks_in_a_batch` asks, which stay in the asker's window until it is answered.
struct BatchEnd {
  std::uint64_t unused = 0;
};
/// Answers a `BatchEnd`. The owner has sent as many grants since, or has none waiting for the rank.
struct BatchDone {
  std::uint64_t unused = 0;
};

// From an edition to its bytes.

/// One rank's attempt to fetch an edition.
struct FetchName {
  Edition edition;
  std::uint64_t id;
};
/// To the owner: this rank has a buffer for the block.
struct Join {
  FetchName fetch;
  detail::Site site;
  std::int32_t priority;
  std::uint32_t is_cached;  ///< The rank will keep the block, and can feed later ones.
};
/// From the owner: take this chunk from this rank. If that is the owner, it is on its way.
struct Pull {
  FetchName fetch;
  std::uint32_t chunk;
  std::int32_t priority;
  Rank feeder;
  std::uint32_t checksum;
};
/// To a relay: send this chunk, or an empty message if you lack it.
struct Feed {
  FetchName fetch;
  std::uint32_t chunk;
  std::int32_t priority;
};
/// To the owner: how a `Pull` ended.
struct Report {
  FetchName fetch;
  std::uint32_t chunk;
  std::uint32_t has_arrived;
};
/// To the owner: a more urgent get now waits for this fetch.
struct Urge {
  FetchName fetch;
  std::int32_t priority;
  std::uint32_t unused = 0;
};
/// From the owner: the chunks on their way to you now have this priority.
struct Hurry {
  FetchName fetch;
  std::int32_t priority;
  std::uint32_t unused = 0;
};
/// From the owner: the block is slow to page in, so no other fetch should wait for this one.
struct Paging {
  FetchName fetch;
};
/// To the owner: this rank no longer wants the block.
struct Leave {
  FetchName fetch;
};
/// From the owner: the fetch is complete, or else the edition was withdrawn before the `Join`.
struct Verdict {
  FetchName fetch;
  std::uint64_t is_complete;
};

/// Says nothing. Its confirmation shows that the rank runs.
struct Probe {
  std::uint64_t unused = 0;
};

using Control = std::variant<Ask, Forget, Grant, AskAgain, Join, Pull, Feed, Report, Leave, Verdict,
                             Probe, Urge, Hurry, Paging, BatchEnd, BatchDone>;

/// A `Control` on the wire.
struct Header {
  std::uint32_t kind = 0;           ///< Its index in the variant.
  std::uint32_t payload_bytes = 0;  ///< They follow it, and the next header follows them.
  std::array<std::byte, 40> body{};
};

Header encode(const Control& control);
/// Empty if it is of no known kind.
std::optional<Control> decode(const Header& header);

/// A larger block would often have to be pulled, and would hold up the messages behind it.
inline constexpr std::size_t max_inline_bytes = 8 << 10;

inline constexpr std::size_t asks_in_a_batch = 64;

inline constexpr unsigned bucket_bits = 13;
constexpr std::uint64_t bucket_of(BlockKey key) {
  return key * 0x9e37'79b9'7f4a'7c15 >> (64 - bucket_bits);  // Fibonacci hashing.
}

/// The store's tags start with the bits 101, which collectives leave free on their channels.
inline constexpr Tag control_tag = Tag{0b101} << 61U;
inline constexpr unsigned max_chunks = 256;
/// Each chunk has a tag of its own, so none can take the place of another. Ids start at 1.
constexpr Tag tag_of(std::uint64_t id, std::uint64_t chunk) {
  return control_tag | (id * max_chunks + chunk) % (Tag{1} << 61U);
}

}  // namespace landfall::store
