#pragma once

#include <absl/container/node_hash_map.h>

#include "protocol/base/bundle.hpp"
#include "protocol/messaging/context.hpp"
#include "protocol/messaging/stream_load.hpp"

namespace landfall::protocol {

/// Gathers the sends of a heavy stream into bundles, lends those to the movers and takes them back.
class Bundler {
 public:
  explicit Bundler(const Context& context) : context_(context), load_(context.config.bundles) {}

  /// Offers it the send that is to be written next. Returns its place if it has joined a bundle.
  /// That takes its page faults, as a copy does.
  BundlePlace offer(Peer& peer, Operation& send);
  [[nodiscard]] bool empty() const { return bundles_.empty(); }
  [[nodiscard]] bool is_open() const { return open_ != nullptr; }
  [[nodiscard]] bool has_bundled() const { return last_number_ != start_of_numbers; }
  /// Call it before the members' frames are written.
  void close();

  /// The member's result is known, so the movers are to let go of it.
  void note_decided(const Operation& send);
  /// Tells the movers of all those at once.
  void withdraw_decided();
  /// The movers have let go of these members. Calls `visit` for each that was still lent.
  void release(const Operation& whole, Bundle::Mask members,
               absl::FunctionRef<void(Operation&)> visit);

 private:
  struct Lent : Bundle {
    using Bundle::Bundle;

    Mask lent = 0;
    Mask undecided = 0;
    ListHook has_news;
  };

  [[nodiscard]] bool is_wanted_by(const Peer& peer) const;
  [[nodiscard]] bool is_overflow(const Peer& peer, const Operation& send) const;
  [[nodiscard]] bool could_join(const Peer& peer, const Operation& send,
                                const Operation& first) const;
  [[nodiscard]] bool begins_a_run(const Peer& peer, const Operation& first) const;
  void open(const Operation& first);

  const Context& context_;
  StreamLoad load_;
  absl::node_hash_map<std::uint64_t, Lent> bundles_;  ///< By number.
  List<Lent, &Lent::has_news> with_news_;
  Lent* open_ = nullptr;
  /// So that every test passes the wrap.
  static constexpr std::uint32_t start_of_numbers = UINT32_MAX - 3;
  std::uint32_t last_number_ = start_of_numbers;
};

}  // namespace landfall::protocol
