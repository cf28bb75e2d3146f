#include "collectives/multicast.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

#include "collectives/relay_plan.hpp"

namespace landfall::collectives {
namespace {

// Indices into the `TagBlock` of whoever receives.
constexpr std::uint64_t control_index = 0;
constexpr std::uint64_t first_stripe_index = 1;

struct Ready {
  TagBlock tags;
  std::uint64_t buffer_bytes = 0;
};

struct Start {
  TagBlock root_tags;
  std::uint64_t tile_bytes = 0;
  Feeders feeders{};
};

constexpr Rank nobody = max_ranks;

struct Feed {
  Tag tag = 0;
  Rank newcomer = nobody;
  std::uint32_t stripe = 0;
};

/// What the root and the receivers have in common: passing on the chunks that they hold.
class Relay : public Operation {
 protected:
  using Operation::Operation;

  void set_tile(std::span<const std::byte> tile) {
    tile_ = tile;
    result_.size = tile.size();
  }
  [[nodiscard]] Chunking chunking() const { return Chunking(tile_.size()); }

  void feed(const Feed& feed) {
    feeds_.push_back(feed);
    for (std::size_t index = 0; index < chunks_held_[feed.stripe]; ++index) send_chunk(feed, index);
  }

  /// This rank now holds the first `chunks` of `stripe`.
  void hold(std::size_t stripe, std::size_t chunks) {
    for (std::size_t& held = chunks_held_[stripe]; held < chunks; ++held) {
      for (const Feed& feed : feeds_) {
        if (feed.stripe == stripe) send_chunk(feed, held);
      }
    }
  }

 private:
  void send_chunk(const Feed& feed, std::size_t index) {
    channel().send(feed.newcomer, feed.tag, chunking().chunk(tile_, feed.stripe, index), awaited(),
                   options());
  }

  std::span<const std::byte> tile_;
  std::array<std::size_t, stripe_count> chunks_held_{};
  std::vector<Feed> feeds_;
};

class Root final : public Relay {
 public:
  Root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
       std::span<const std::byte> tile)
      : Relay(std::move(setting)), plan_(channel().rank()) {
    set_tile(tile);
    result_.peer = channel().rank();
    result_.tag = tag;
    for (const Rank rank : receivers) receivers_[rank] = {};
  }

 private:
  /// What passes between the root and one receiver, kept here while the posts borrow it.
  struct Dialogue {
    Ready ready;
    Start start;
    std::array<Feed, stripe_count> feeds;  ///< The orders to this receiver's feeders.
  };

  void begin() override {
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      hold(stripe, chunking().chunks_in(stripe));
    }
    for (auto& [rank, dialogue] : receivers_) {
      channel().receive(rank, result_.tag, bytes_of(dialogue.ready),
                        then([this, rank = rank] { admit(rank); }), options());
    }
  }

  void admit(Rank rank) {
    auto& [ready, start, feeds] = receivers_[rank];
    if (ready.buffer_bytes < result_.size) {
      fail(ErrorCode::too_large, rank,
           fmt::format("the tile has {} bytes, but rank {} has room for {}", result_.size, rank,
                       ready.buffer_bytes));
      return;
    }
    start = {tags(), result_.size, plan_.add(rank)};
    tell(rank, bytes_of(start).bytes());
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe) {
      if (chunking().chunks_in(stripe) == 0) continue;
      feeds[stripe] = {ready.tags[first_stripe_index + stripe], rank, stripe};
      if (start.feeders[stripe] == channel().rank()) {
        feed(feeds[stripe]);
      } else {
        tell(start.feeders[stripe], bytes_of(feeds[stripe]).bytes());
      }
    }
    channel().receive(rank, tags()[control_index], {}, then([this, rank] { release(rank); }),
                      options());
  }

  void release(Rank rank) {
    plan_.retire(rank);
    tell(rank, bytes_of(no_more_feeds_).bytes());
  }

  void tell(Rank rank, ConstBuffer order) {
    channel().send(rank, receivers_[rank].ready.tags[control_index], order, awaited(), options());
  }

  RelayPlan plan_;
  std::map<Rank, Dialogue> receivers_;
  Feed no_more_feeds_;
};

class Receiver final : public Relay {
 public:
  Receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer)
      : Relay(std::move(setting)), root_(root), buffer_(buffer), ready_{tags(), buffer.size()} {
    result_.peer = root;
    result_.tag = tag;
  }

 private:
  [[nodiscard]] bool is_awaited_by_all() const override { return false; }

  void begin() override {
    channel().send(root_, result_.tag, bytes_of(ready_).bytes(), awaited(), options());
    channel().receive(root_, tags()[control_index], bytes_of(start_),
                      then([this] { receive_tile(); }), options());
  }

  void receive_tile() {
    set_tile(buffer_.first(start_.tile_bytes));
    await_feed();
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      for (std::size_t index = 0; index < chunking().chunks_in(stripe); ++index) {
        ++chunks_missing_;
        channel().receive(start_.feeders[stripe], tags()[first_stripe_index + stripe],
                          chunking().chunk(buffer_, stripe, index),
                          then([this, stripe, index] { handle_chunk(stripe, index); }), options());
      }
    }
    report_if_whole();
  }

  void handle_chunk(std::size_t stripe, std::size_t index) {
    // A tag's messages complete in order, even if workers run their callbacks out of order.
    hold(stripe, index + 1);
    --chunks_missing_;
    report_if_whole();
  }

  void report_if_whole() {
    if (chunks_missing_ > 0) return;
    channel().send(root_, start_.root_tags[control_index], {}, awaited(), options());
  }

  void await_feed() {
    auto obey = [this] {
      if (next_feed_.newcomer == nobody) return;
      feed(next_feed_);
      await_feed();
    };
    channel().receive(root_, tags()[control_index], bytes_of(next_feed_), then(obey), options());
  }

  Rank root_;
  std::span<std::byte> buffer_;
  Ready ready_;
  Start start_;
  Feed next_feed_;
  std::size_t chunks_missing_ = 0;
};

}  // namespace

void start_multicast_root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
                          std::span<const std::byte> tile) {
  std::make_shared<Root>(std::move(setting), receivers, tag, tile)->start();
}

void start_multicast_receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer) {
  std::make_shared<Receiver>(std::move(setting), root, tag, buffer)->start();
}

}  // namespace landfall::collectives
