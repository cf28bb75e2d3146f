#pragma once

#include <utility>
#include <vector>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "bench/harness/session.hpp"

namespace landfall::bench {

/// Connects each of ranks 1 to `senders` to rank 0, `flows` times, and returns this rank's ends.
/// Those of rank 0 are in order of rank, and then of flow. Every rank of the team calls it.
std::vector<boost::asio::ip::tcp::socket> connect_to_rank_0(Session& session,
                                                            boost::asio::io_context& context,
                                                            Rank senders, unsigned flows);

}  // namespace landfall::bench
