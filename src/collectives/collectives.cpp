#include "landfall/collectives.hpp"

#include <fmt/format.h>

#include <atomic>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "collectives/multicast.hpp"
#include "collectives/reduction.hpp"
#include "wire/checksum.hpp"

namespace landfall {
namespace {

using collectives::refuse;
using collectives::Setting;
using collectives::TagBlock;

std::vector<Rank> listed(const Sources& ranks, const Channel& channel) {
  if (!ranks.is_any()) return {ranks.ranks().begin(), ranks.ranks().end()};
  std::vector<Rank> all(channel.size());
  std::iota(all.begin(), all.end(), 0);
  return all;
}

/// Where a group starts to number its reductions, so that those of two groups that follow each
/// other on a channel do not wait for each other's tags.
std::uint64_t first_number_of(std::span<const Rank> members) {
  return wire::checksum(std::as_bytes(members));
}

/// Empty if there is nothing wrong.
std::string fault_in(std::span<const std::byte> buffer) {
  if (buffer.data() == nullptr && !buffer.empty()) return "the buffer is a null pointer";
  if (buffer.size() <= max_message_bytes) return {};
  return fmt::format("the largest buffer has {} bytes", max_message_bytes);
}

std::string fault_in(Tag tag, std::span<const std::byte> buffer) {
  if (tag <= max_multicast_tag) return fault_in(buffer);
  return fmt::format("the largest tag is {}", max_multicast_tag);
}

Sources with(const Sources& ranks, Rank another) {
  if (ranks.contains(another)) return ranks;
  std::vector<Rank> all(ranks.ranks().begin(), ranks.ranks().end());
  all.push_back(another);
  return Sources::of(std::move(all));
}

}  // namespace

struct Collectives::State {
  State(Channel own_channel, Sources group)
      : channel(std::move(own_channel)), members(std::move(group)) {
    const std::vector<Rank> ranks = listed(members, channel);
    if (members.contains(channel.rank())) trees.emplace(ranks, channel.rank());
    first_number = first_number_of(ranks);
  }

  /// Pending operations notice a restart by themselves.
  ~State() { registry->forget(channel, this); }

  void reduce(std::string_view kind, std::span<std::byte> values, Combiner combiner,
              Callback callback) {
    // A replacement would count from zero, and wait for an operation that the others are past.
    if (!watches_restarts) {
      registry->watch_restarts(channel, this, members);
      watches_restarts = true;
    }
    try {
      reduce(reductions++, kind, values, std::move(combiner), std::move(callback));
    } catch (const std::bad_alloc&) {
      --reductions;  // Nothing was posted, so the other members still wait on that number.
      throw;
    }
  }

  void reduce(std::uint64_t number, std::string_view kind, std::span<std::byte> values,
              Combiner combiner, Callback callback) {
    Setting setting{.channel = channel,
                    .registry = registry,
                    .members = members,
                    .shared_tags = TagBlock::shared(first_number + number),
                    .name = fmt::format("{} {}", kind, number),
                    .callback = std::move(callback)};
    if (!trees) {
      refuse(std::move(setting), fmt::format("rank {} is not a member", channel.rank()));
    } else if (!combiner.combine) {
      refuse(std::move(setting), "there is no function to combine values with");
    } else if (combiner.identity == 0 && !values.empty()) {  // A barrier has none.
      refuse(std::move(setting),
             "the combiner has no identity for the members to compare; set it with "
             "Combiner::identity_named");
    } else if (combiner.element_bytes == 0 || values.size() % combiner.element_bytes != 0) {
      refuse(std::move(setting), fmt::format("{} bytes are not a whole number of {}-byte elements",
                                             values.size(), combiner.element_bytes));
    } else if (std::string fault = fault_in(values); !fault.empty()) {
      refuse(std::move(setting), std::move(fault));
    } else {
      start_reduction(std::move(setting), *trees, values, std::move(combiner));
    }
  }

  [[nodiscard]] const Sources& meant_by(const Sources& receivers) const {
    return receivers.is_any() ? members : receivers;
  }

  Setting multicast_setting(const Sources& receivers, Tag tag, Callback callback,
                            PostOptions options) {
    return {.channel = channel,
            .registry = registry,
            .members = receivers,
            .name = options.label.empty() ? fmt::format("multicast {}", tag)
                                          : std::string(options.label),
            .priority = options.priority,
            .callback = std::move(callback)};
  }

  Channel channel;
  Sources members;
  std::shared_ptr<collectives::Registry> registry = collectives::Registry::of(channel);
  std::uint64_t first_number = 0;
  std::optional<collectives::Trees> trees;
  std::atomic<bool> watches_restarts = false;
  std::atomic<std::uint64_t> reductions = 0;
};

Collectives::Collectives(Channel channel, const Sources& members)
    : state_(std::make_unique<State>(std::move(channel), members)) {}
Collectives::Collectives(Collectives&& other) noexcept = default;
Collectives& Collectives::operator=(Collectives&& other) noexcept = default;
Collectives::~Collectives() = default;

void Collectives::barrier(Callback callback) {
  state_->reduce("barrier", {}, {.combine = [](void*, const void*, std::size_t) {}},
                 std::move(callback));
}

void Collectives::allreduce_bytes(MutableBuffer values, Combiner combiner, Callback callback) {
  state_->reduce("allreduce", values.bytes(), std::move(combiner), std::move(callback));
}

void Collectives::multicast(const Sources& receivers, Tag tag, ConstBuffer tile, Callback callback,
                            PostOptions options) {
  const Sources& meant = state_->meant_by(receivers);
  std::vector<Rank> others = listed(meant, state_->channel);
  std::erase(others, state_->channel.rank());
  const Sources guarded = others.empty() ? Sources(state_->channel.rank()) : meant;
  Setting setting = state_->multicast_setting(guarded, tag, std::move(callback), options);
  if (std::string fault = fault_in(tag, tile.bytes()); !fault.empty()) {
    refuse(std::move(setting), std::move(fault));
  } else {
    start_multicast_root(std::move(setting), others, tag, tile.bytes());
  }
}

void Collectives::receive_multicast(Rank root, const Sources& receivers, Tag tag,
                                    MutableBuffer buffer, Callback callback, PostOptions options) {
  const Rank self = state_->channel.rank();
  const Sources& meant = state_->meant_by(receivers);
  Setting setting = state_->multicast_setting(with(meant, root), tag, std::move(callback), options);
  if (std::string fault = fault_in(tag, buffer.bytes()); !fault.empty()) {
    refuse(std::move(setting), std::move(fault));
  } else if (self == root || !meant.contains(self)) {
    refuse(std::move(setting), fmt::format("rank {} is the root, or not a receiver", self));
  } else {
    start_multicast_receiver(std::move(setting), root, tag, buffer.bytes());
  }
}

}  // namespace landfall
