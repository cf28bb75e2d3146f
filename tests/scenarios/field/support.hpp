// What these programs share. Each logs a line that starts with `ok` or `BAD` for each figure.
#pragma once

#include <algorithm>
#include <atomic>
#include <landfall/landfall.hpp>
#include <latch>
#include <string>
#include <utility>
#include <vector>

#include "harness/program.hpp"

namespace landfall::scenario {

using Bytes = std::vector<char>;
using Numbers = std::vector<double>;

inline double median(Numbers numbers) {
  std::ranges::sort(numbers);
  return numbers[numbers.size() / 2];
}

[[noreturn]] inline void fail(std::string_view why) {
  report(false, "{}", why);
  ::_exit(1);
}

inline void must_succeed(const Completion& completion) {
  if (!completion.ok()) fail(completion.error.message);
}

/// Waits for the request that `post` makes with the callback that it is given.
void await(const auto& post) { must_succeed(block_on(post)); }

inline auto count_down(std::latch& latch) {
  return [&latch](const Completion& completion) {
    must_succeed(completion);
    latch.count_down();
  };
}

inline void on_the_switch(const std::string& command) {
  shell(fmt::format("nsenter --net=$SWITCH sh -c '{}'", command));
}

inline void meet(const Node& node) {
  await([&](Callback then) { node.barrier(std::move(then)); });
}

inline Numbers gather_from_all(const Node& node, double mine) {
  Numbers all(node.size());
  all[node.rank()] = mine;
  await([&](Callback then) { node.collectives().allreduce(all, Reduce::sum, std::move(then)); });
  return all;
}

/// One message from rank 0 to rank 1 and one back. Rank 0 gets the time that it took.
inline double round_trip(const Node& node, const Bytes& out, Bytes& in) {
  const double began = now();
  const Rank other = 1 - node.rank();
  std::latch both(2);
  node.receive(other, 1, in, [&](Completion completion) {
    if (node.rank() == 1) node.send(other, 1, out, count_down(both));
    count_down(both)(completion);
  });
  if (node.rank() == 0) node.send(other, 1, out, count_down(both));
  both.wait();
  return now() - began;
}

inline double measure_gbit(const std::atomic<u64>& bytes, double settling, double seconds) {
  sleep_for(settling);
  const double began = now();
  const u64 before = bytes;
  sleep_for(seconds);
  return (bytes - before) * 8e-9 / (now() - began);
}

/// The rate of a stream from rank 1 to rank 0, which gets the answer. All ranks call it.
inline double stream_gbit(const Node& node, u64 size, int depth, double settling, double seconds) {
  static ChannelId last_channel = 0;
  const Channel channel = node.channel(++last_channel);
  double rate = 0;
  if (node.rank() < 2) {
    std::vector<Bytes> blocks(depth, Bytes(size, 1));
    std::latch ended(depth);
    std::atomic<u64> bytes = 0;
    const std::function<void(int)> post = [&](int lane) {
      const auto again = [&, lane](Completion completion) {
        if (completion.error.code == ErrorCode::revoked) return ended.count_down();
        must_succeed(completion);
        bytes += completion.size;
        post(lane);
      };
      if (node.rank() == 1) channel.send(0, lane, blocks[lane], again);
      if (node.rank() == 0) channel.receive(1, lane, blocks[lane], again);
    };
    for (int lane = 0; lane < depth; ++lane) post(lane);
    if (node.rank() == 0) {
      rate = measure_gbit(bytes, settling, seconds);
      channel.revoke("over");
    }
    ended.wait();
  }
  meet(node);
  return rate;
}

/// Joins with one worker, and plays the rank.
int play(const auto& body) try {
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  body(node);
  return 0;
} catch (const Exception& error) {
  fail(error.what());
}

}  // namespace landfall::scenario
