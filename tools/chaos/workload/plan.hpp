#pragma once

#include <vector>

#include "chaos/random.hpp"
#include "chaos/record/tags.hpp"

namespace landfall::chaos {

inline constexpr std::uint32_t subscription_bytes = 256 << 10;
inline constexpr std::uint32_t any_source_bytes = 40 << 10;
/// Every process declares it urgent.
inline constexpr ChannelId urgent_channel = 3;

/// What the receiver does with an offer. It decides by the size, having little else to go on.
ErrorCode fate_of_offer(std::uint64_t size);

/// An exchange of a few messages, or of thousands. It follows from its id alone, so a sender that
/// passes on the id has told the receiver what to post and exactly what must arrive.
struct Plan {
  enum class Kind : std::uint8_t {
    reused_tag,
    fresh_tags,
    cancelled,  ///< Both ends cancel while the messages are on their way.
    revoked,    ///< One end revokes the channel, which also has a receive with no send.
    // The receiver needs no notice of these three.
    any_source,
    subscribed,
    offered,
    // These involve a group.
    barrier,
    allreduce,
    multicast,
    reduce,
  };

  struct Item {
    MessageId message;
    Tag tag;
    std::uint32_t size;
    std::uint32_t capacity;  ///< Of the receive's buffer.
    ErrorCode expected;
  };

  /// Where the ids of one process begin, and how far apart they are.
  static MessageId first_id(std::uint64_t seed, Rank rank, unsigned incarnation);
  static constexpr MessageId id_step = 4096;

  explicit Plan(MessageId plan_id);

  [[nodiscard]] bool needs_notice() const { return kind < Kind::any_source || is_collective(); }
  [[nodiscard]] bool is_collective() const { return kind >= Kind::barrier; }
  [[nodiscard]] ErrorCode tolerated() const;
  [[nodiscard]] std::uint64_t total_bytes() const;
  /// The group of a collective that `leader` starts, in a job of `size` ranks.
  [[nodiscard]] RankSet members(Rank leader, Rank size) const;

  MessageId id;
  Kind kind;
  ChannelId channel = 0;
  std::vector<Item> items;
  Micros send_delay_us;
  Micros receive_delay_us;
  bool sender_revokes;
};

}  // namespace landfall::chaos
