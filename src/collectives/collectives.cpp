#include "landfall/collectives.hpp"

#include <fmt/format.h>

#include <atomic>
#include <numeric>
#include <optional>
#include <string>
#include <vector>

#include "collectives/multicast.hpp"
#include "collectives/reduction.hpp"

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

std::string tag_refusal() { return fmt::format("the largest tag is {}", max_multicast_tag); }

}  // namespace

struct Collectives::State {
  State(Channel own_channel, Sources group)
      : channel(std::move(own_channel)), members(std::move(group)) {
    if (members.contains(channel.rank())) trees.emplace(listed(members, channel), channel.rank());
  }

  /// Pending operations notice a restart by themselves.
  ~State() {
    if (watches_restarts) channel.revoke_on_restart(Sources::of({}));
  }

  void reduce(std::string_view kind, std::span<std::byte> values, Combiner combiner,
              Callback callback) {
    // A replacement would count from zero, and wait for an operation that the others are past.
    if (!watches_restarts) {
      channel.revoke_on_restart(members);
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
                    .members = members,
                    .tags = TagBlock::shared(number),
                    .name = fmt::format("{} {}", kind, number),
                    .callback = std::move(callback)};
    if (!trees) {
      refuse(std::move(setting), fmt::format("rank {} is not a member", channel.rank()));
    } else if (!combiner.combine) {
      refuse(std::move(setting), "there is no function to combine values with");
    } else if (combiner.element_bytes == 0 || values.size() % combiner.element_bytes != 0) {
      refuse(std::move(setting), fmt::format("{} bytes are not a whole number of {}-byte elements",
                                             values.size(), combiner.element_bytes));
    } else if (values.size() > max_message_bytes) {
      refuse(std::move(setting), fmt::format("the largest array has {} bytes", max_message_bytes));
    } else {
      start_reduction(std::move(setting), *trees, values, std::move(combiner));
    }
  }

  Setting multicast_setting(const Sources& receivers, Tag tag, Callback callback,
                            PostOptions options) {
    return {.channel = channel,
            .members = receivers,
            .tags = TagBlock::local(multicasts++),
            .name = options.label.empty() ? fmt::format("multicast {}", tag)
                                          : std::string(options.label),
            .priority = options.priority,
            .callback = std::move(callback)};
  }

  Channel channel;
  Sources members;
  std::optional<collectives::Trees> trees;
  std::atomic<bool> watches_restarts = false;
  std::atomic<std::uint64_t> reductions = 0;
  std::atomic<std::uint64_t> multicasts = 0;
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
  std::vector<Rank> others = listed(receivers, state_->channel);
  std::erase(others, state_->channel.rank());
  const Sources guarded = others.empty() ? Sources(state_->channel.rank()) : receivers;
  Setting setting = state_->multicast_setting(guarded, tag, std::move(callback), options);
  if (tag > max_multicast_tag) {
    refuse(std::move(setting), tag_refusal());
  } else {
    start_multicast_root(std::move(setting), others, tag, tile.bytes());
  }
}

void Collectives::receive_multicast(Rank root, const Sources& receivers, Tag tag,
                                    MutableBuffer buffer, Callback callback, PostOptions options) {
  const Rank self = state_->channel.rank();
  Setting setting = state_->multicast_setting(receivers, tag, std::move(callback), options);
  if (tag > max_multicast_tag) {
    refuse(std::move(setting), tag_refusal());
  } else if (self == root || !receivers.contains(self)) {
    refuse(std::move(setting), fmt::format("rank {} is the root, or not a receiver", self));
  } else {
    start_multicast_receiver(std::move(setting), root, tag, buffer.bytes());
  }
}

}  // namespace landfall
