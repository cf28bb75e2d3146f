#pragma once

#include <string_view>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "traffic/traffic.hpp"

// What the experiments do to the network of `landfall run --link`, past Landfall.

namespace landfall::programs {

using PlainSocket = boost::asio::ip::tcp::socket;

/// An ordinary connection with Reno between `peer` and rank 0. Every rank calls this, and the
/// others get a closed socket.
PlainSocket connect_to_rank_0(const Node& node, boost::asio::io_context& context, Rank peer);

/// Gives both directions of this rank's link that rate and queue, in the units of `tc`.
void reshape_own_link(const Node& node, std::string_view rate, std::string_view queue = "4mb");

}  // namespace landfall::programs
