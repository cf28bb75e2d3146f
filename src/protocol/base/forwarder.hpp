#pragma once

#include <cstdint>
#include <memory>

#include "landfall/completion.hpp"

namespace landfall::protocol {

/// A callback that only passes its completion on, so a failure that it gets still counts as
/// unheard.
///
/// One that no post has been given directly is loose: any callback that is posted after its making
/// may contain it. Loose ones are numbered as they are made, across all nodes of the process.
class Forwarder {
 public:
  /// `leave_unheard` is for a failure that has not passed through a ledger.
  Forwarder(Callback callback, bool is_loose, void (*leave_unheard)(const Error&));
  Forwarder(Forwarder&&) noexcept;
  ~Forwarder();

  void operator()(Completion done);

  /// Call it for each post. Returns the number of the newest loose one that `callback` may contain,
  /// or 0. It takes no lock in a process that has never had one.
  static std::uint64_t note_post(const Callback& callback);
  /// Whether `callback` is one or may contain one. `newest` is what `note_post` returned for it.
  static bool may_be_in(const Callback& callback, std::uint64_t newest);

 private:
  struct State;

  std::unique_ptr<State> state_;
  void (*leave_unheard_)(const Error&);
};

}  // namespace landfall::protocol
