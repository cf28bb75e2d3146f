#include "landfall/collectives.hpp"

#include <fmt/format.h>

#include <atomic>
#include <numeric>
#include <string>
#include <vector>

#include "collectives/multicast.hpp"
#include "collectives/pipeline.hpp"
#include "collectives/tile_sum.hpp"
#include "wire/checksum.hpp"

namespace landfall {
namespace {

using collectives::Kind;
using collectives::refuse;
using collectives::Request;
using collectives::Setting;
using collectives::TagBlock;

/// A group's operations use that many blocks of tags in turn, and each begins once its block is
/// free. One that has begun holds a receive for each of its rounds.
constexpr std::uint64_t most_under_way = 4096;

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
std::string fault_in(Tag tag, Tag largest, const PostOptions& options) {
  if (tag > largest) return fmt::format("the largest tag is {}", largest);
  if (options.header != 0) return "it cannot carry a header";
  return options.buffer_follows ? "it needs its buffer with the post" : "";
}

std::string fault_in(Tag tag, std::span<const std::byte> buffer, const PostOptions& options) {
  const std::string fault = fault_in(tag, max_multicast_tag, options);
  return fault.empty() ? collectives::fault_in(buffer) : fault;
}

std::string fault_in(Tag tag, const Request& reduction, const PostOptions& options) {
  const std::string fault = fault_in(tag, max_reduce_tag, options);
  return fault.empty() ? reduction.fault(0) : fault;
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
      : channel(std::move(own_channel)),
        members(group.is_any() ? detail::members_of(channel) : std::move(group)) {
    const std::vector<Rank> ranks = listed(members, channel);
    if (members.contains(channel.rank()))
      seat = std::make_shared<const collectives::Seat>(ranks, channel.rank());
    first_number = first_number_of(ranks);
  }

  /// Pending operations notice a restart by themselves.
  ~State() { registry->forget(channel, this); }

  void post(Request request, Callback callback, CollectiveOptions options) {
    // A replacement would count from zero, and wait for an operation that the others are past.
    if (!watches_restarts) {
      registry->watch_restarts(channel, this, members);
      watches_restarts = true;
    }
    try {
      start(requests++, std::move(request), std::move(callback), options);
    } catch (const std::bad_alloc&) {
      --requests;  // Nothing was posted, so the other members still wait on that number.
      throw;
    }
  }

  void start(std::uint64_t number, Request request, Callback callback, CollectiveOptions options) {
    Setting setting{.channel = channel,
                    .registry = registry,
                    .members = members,
                    .shared_tags = TagBlock::shared(first_number + number % most_under_way),
                    .name = options.label.empty()
                                ? fmt::format("{} {}", name_of(request.kind), number)
                                : std::string(options.label),
                    .priority = options.priority.value_or(priority),
                    .callback = std::move(callback)};
    std::string fault = seat ? request.fault(seat->members().size())
                             : fmt::format("rank {} is not a member", channel.rank());
    if (!fault.empty()) {
      refuse(std::move(setting), std::move(fault));
    } else if (is_worth_slicing(request, seat->members().size())) {
      start_pipeline(std::move(setting), seat, std::move(request));
    } else {
      std::make_shared<collectives::Exchange>(std::move(setting), seat, std::move(request))
          ->start();
    }
  }

  [[nodiscard]] const Sources& meant_by(const Sources& receivers) const {
    return receivers.is_any() ? members : receivers;
  }

  /// The ranks that an operation's root deals with, and those that its guard watches.
  [[nodiscard]] std::pair<std::vector<Rank>, Sources> others_among(const Sources& ranks) const {
    std::vector<Rank> others = listed(meant_by(ranks), channel);
    std::erase(others, channel.rank());
    Sources guarded = others.empty() ? Sources(channel.rank()) : meant_by(ranks);
    return {std::move(others), std::move(guarded)};
  }

  /// For an operation that is matched by its root and tag.
  Setting tagged_setting(std::string_view kind, const Sources& guarded, Tag tag,
                         std::size_t tile_bytes, Callback callback, PostOptions options) {
    // A few numbers are a solver's dot product or its verdict. Anything more is a tile like others.
    constexpr std::size_t most_bytes_of_a_few_numbers = 1 << 10;
    if (options.priority == 0 && tile_bytes <= most_bytes_of_a_few_numbers)
      options.priority = priority;
    return {.channel = channel,
            .registry = registry,
            .members = guarded,
            .name = options.label.empty() ? fmt::format("{} {}", kind, tag)
                                          : std::string(options.label),
            .priority = options.priority,
            .callback = std::move(callback)};
  }

  Channel channel;
  Sources members;
  std::shared_ptr<collectives::Registry> registry = collectives::Registry::of(channel);
  std::uint64_t first_number = 0;
  std::shared_ptr<const collectives::Seat> seat;  ///< Null unless this rank is a member.
  std::atomic<std::int32_t> priority = default_collective_priority;
  std::atomic<bool> watches_restarts = false;
  std::atomic<std::uint64_t> requests = 0;
};

Collectives::Collectives(Channel channel, const Sources& members)
    : state_(std::make_unique<State>(std::move(channel), members)) {}
Collectives::Collectives(Collectives&& other) noexcept = default;
Collectives& Collectives::operator=(Collectives&& other) noexcept = default;
Collectives::~Collectives() = default;

void Collectives::set_priority(std::int32_t priority) { state_->priority = priority; }

void Collectives::barrier(Callback callback, CollectiveOptions options) {
  state_->post({}, std::move(callback), options);
}

void Collectives::allreduce_bytes(MutableBuffer values, Combiner combiner, Callback callback,
                                  CollectiveOptions options) {
  state_->post({Kind::allreduce, values.bytes(), {}, std::move(combiner)}, std::move(callback),
               options);
}

void Collectives::reduce_scatter_bytes(MutableBuffer values, std::span<const std::size_t> counts,
                                       Combiner combiner, Callback callback,
                                       CollectiveOptions options) {
  state_->post(
      {Kind::reduce_scatter, values.bytes(), {counts.begin(), counts.end()}, std::move(combiner)},
      std::move(callback), options);
}

void Collectives::all_gather_bytes(MutableBuffer values, std::span<const std::size_t> counts,
                                   std::size_t element_bytes, Callback callback, std::uint32_t type,
                                   CollectiveOptions options) {
  state_->post({Kind::all_gather,
                values.bytes(),
                {counts.begin(), counts.end()},
                {.combine = {}, .element_bytes = element_bytes, .identity = type}},
               std::move(callback), options);
}

void Collectives::reduce_bytes(const Sources& contributors, Tag tag, MutableBuffer tile,
                               Combiner combiner, Callback callback, PostOptions options) {
  auto [others, guarded] = state_->others_among(contributors);
  Setting setting = state_->tagged_setting("reduce", guarded, tag, tile.bytes().size(),
                                           std::move(callback), options);
  Request request{Kind::reduce, tile.bytes(), {}, std::move(combiner)};
  if (std::string fault = fault_in(tag, request, options); !fault.empty()) {
    refuse(std::move(setting), std::move(fault));
  } else {
    start_tile_sum(std::move(setting), std::move(others), tag, std::move(request));
  }
}

void Collectives::contribute_bytes(Rank owner, Tag tag, ConstBuffer values, Combiner combiner,
                                   Callback callback, PostOptions options) {
  Setting setting = state_->tagged_setting("reduce", owner, tag, values.bytes().size(),
                                           std::move(callback), options);
  const std::span bytes(const_cast<std::byte*>(values.bytes().data()), values.bytes().size());
  Request request{Kind::reduce, bytes, {}, std::move(combiner)};
  if (std::string fault = fault_in(tag, request, options); !fault.empty()) {
    refuse(std::move(setting), std::move(fault));
  } else if (owner == state_->channel.rank()) {
    refuse(std::move(setting),
           fmt::format("rank {} is the owner, whose own values are those in its tile", owner));
  } else {
    start_contribution(std::move(setting), owner, tag, std::move(request));
  }
}

void Collectives::multicast(const Sources& receivers, Tag tag, ConstBuffer tile, Callback callback,
                            PostOptions options) {
  const auto [others, guarded] = state_->others_among(receivers);
  Setting setting = state_->tagged_setting("multicast", guarded, tag, tile.bytes().size(),
                                           std::move(callback), options);
  if (std::string fault = fault_in(tag, tile.bytes(), options); !fault.empty()) {
    refuse(std::move(setting), std::move(fault));
  } else {
    start_multicast_root(std::move(setting), others, tag, tile.bytes());
  }
}

void Collectives::receive_multicast(Rank root, const Sources& receivers, Tag tag,
                                    MutableBuffer buffer, Callback callback, PostOptions options) {
  const Rank self = state_->channel.rank();
  const Sources& meant = state_->meant_by(receivers);
  Setting setting = state_->tagged_setting("multicast", with(meant, root), tag,
                                           buffer.bytes().size(), std::move(callback), options);
  if (std::string fault = fault_in(tag, buffer.bytes(), options); !fault.empty()) {
    refuse(std::move(setting), std::move(fault));
  } else if (self == root || !meant.contains(self)) {
    refuse(std::move(setting), fmt::format("rank {} is the root, or not a receiver", self));
  } else {
    start_multicast_receiver(std::move(setting), root, tag, buffer.bytes(), options.exact_size);
  }
}

}  // namespace landfall
