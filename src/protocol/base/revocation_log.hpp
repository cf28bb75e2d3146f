#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/base/config.hpp"
#include "wire/frame.hpp"

namespace landfall::protocol {

struct Revocation {
  struct Reason {
    Rank origin;
    std::string text;
  };

  ChannelId channel;
  std::optional<Reason> reason;  ///< Empty once it is forgotten.
};

/// The revoked channels, in the order in which they became known, for replaying to other ranks.
///
/// None can be forgotten or refused, or an operation on it would hang. So all but the latest shrink
/// to their ids, and the one that reaches the limit stands for every channel.
class RevocationLog {
 public:
  explicit RevocationLog(const Config& config) : config_(config) {}

  /// False if it is nothing new.
  bool add(const Revocation& revocation);

  [[nodiscard]] std::size_t size() const { return order_.size(); }
  [[nodiscard]] bool is_full() const { return size() >= config_.max_revoked_channels; }
  [[nodiscard]] bool contains(ChannelId channel) const {
    return revoked_[channel % shards].contains(channel);
  }
  /// The one that became known `index`th, with what is still known of it.
  [[nodiscard]] Revocation at(std::size_t index) const;
  /// Null unless it is among the latest.
  [[nodiscard]] const Revocation::Reason* reason_for(ChannelId channel) const;

  /// A stand-in for the frame that tells of the entries from `told` on, which it advances.
  [[nodiscard]] wire::Frame next_frame(std::uint32_t& told) const;
  /// Writes the frame that `stand_in` stands for, with what is still known and that `id`.
  void write(const wire::Frame& stand_in, wire::FrameWriter& writer, std::uint64_t id = 0) const;
  /// False if the frame makes no sense.
  static bool parse(const wire::Frame& frame, std::span<const std::byte> payload,
                    absl::FunctionRef<void(const Revocation&)> visit);

 private:
  static constexpr std::size_t shards = 61;

  [[nodiscard]] std::size_t count_without_reasons() const;

  const Config& config_;
  /// A set holds its old and its new table while it grows, so only a part grows at a time.
  std::array<absl::flat_hash_set<ChannelId>, shards> revoked_;
  std::vector<ChannelId> order_;
  absl::flat_hash_map<ChannelId, Revocation::Reason> reasons_;
};

}  // namespace landfall::protocol
