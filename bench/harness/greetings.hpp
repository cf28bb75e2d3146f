#pragma once

#include <functional>

#include "replay/messenger.hpp"

namespace landfall::bench {

/// Posts an empty send, or the receive for one.
using PostGreeting = std::function<void(bool is_send, Rank peer, Tag tag, Callback callback)>;

/// Spares a measurement the cost of connecting, as a user who preconnects would: in a small job,
/// every rank exchanges an empty message with every other.
void greet_all(const replay::Messenger& job, const PostGreeting& post);
void greet_all(replay::Messenger& messenger);

}  // namespace landfall::bench
