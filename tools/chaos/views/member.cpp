#include "chaos/views/member.hpp"

#include <algorithm>
#include <thread>

#include "chaos/record/log.hpp"
#include "chaos/views/notes.hpp"
#include "common/pattern.hpp"
#include "common/random.hpp"
#include "landfall/landfall.hpp"
#include "landfall/store.hpp"

namespace landfall::chaos {
namespace {

using Kind = ViewNote::Kind;

constexpr std::array<std::size_t, 4> block_bytes{64, 4 << 10, 100'000, 1 << 20};
constexpr std::uint64_t rounds_between_commits = 16;
constexpr std::chrono::milliseconds task_time{2};

/// In each round every member sends a block to another, all get one from the store, and all add up
/// their ranks. Tags and keys begin again in each view, so a block that outlived its view would be
/// taken, and found wrong.
class Work {
 public:
  Work(View view, Log<ViewNote>& log) : view_(std::move(view)), log_(log) {
    for (const Rank member : view_.members()) {
      note_.members |= only(member);
      note_.generations = common::mix(note_.generations + view_.generation_of(member) + 1);
      sum_of_ranks_ += member;
    }
    record(Kind::began, view_.committed() ? view_.committed()->number : 0);
  }

  /// False if the view has ended first.
  bool run_until(const std::filesystem::path& end) {
    for (std::uint64_t round = 1;; ++round) {
      std::array<std::uint64_t, 2> sums{channel_.rank(), exists(end) ? 1U : 0U};
      const auto add_up = [&](Callback done) {
        view_.collectives().allreduce(sums, Reduce::sum, std::move(done));
      };
      if (!trade_blocks(round) || !share_block(round) || !block_on(add_up).ok()) return false;
      store_.withdraw(round);
      if (sums[0] != sum_of_ranks_) record(Kind::wrong_answer);
      if (round == 1) record(Kind::worked);
      if (sums[1] > 0) return true;
      if (round % rounds_between_commits == 0 && channel_.rank() == view_.members().front())
        commit(view_.number() << 32 | round);
      std::this_thread::sleep_for(task_time);
    }
  }

 private:
  void record(Kind kind, std::uint64_t number = 0) {
    note_.kind = kind;
    note_.at_us = now_us();
    note_.number = number;
    log_.append(note_);
  }

  [[nodiscard]] std::uint64_t key_of(Rank sender, Tag tag) const {
    return common::mix(common::mix(view_.number() << 32 | view_.generation_of(sender)) + sender) +
           tag;
  }

  bool trade_blocks(std::uint64_t round) {
    const auto members = view_.members();
    const std::size_t place = std::ranges::find(members, channel_.rank()) - members.begin();
    const Rank to = members[(place + round) % members.size()];
    const std::size_t bytes = block_bytes[common::mix(round) % block_bytes.size()];
    std::vector<std::byte> mine(bytes);
    std::vector<std::byte> theirs(bytes);
    common::fill_pattern(mine, key_of(channel_.rank(), round));
    Completion sent;
    const Completion received = block_on([&](Callback done) {
      channel_.receive(Sources::any(), round, theirs, std::move(done));
      sent = block_on([&](Callback then) { channel_.send(to, round, mine, std::move(then)); });
    });
    if (received.ok() && !(has(note_.members, received.peer) &&
                           common::is_pattern(theirs, key_of(received.peer, round))))
      record(Kind::wrong_answer);
    return received.ok() && sent.ok();
  }

  bool share_block(std::uint64_t round) {
    const Rank owner = view_.members()[common::mix(round) % view_.members().size()];
    const std::size_t bytes = 2 * block_bytes[common::mix(~round) % block_bytes.size()];
    const std::uint64_t pattern = ~key_of(owner, round);
    if (owner == channel_.rank()) {
      const auto block = std::make_shared<std::vector<std::byte>>(bytes);
      common::fill_pattern(*block, pattern);
      store_.publish(round, *block, [block](const Completion&) {});
    }
    bool is_right = false;
    const Completion got = block_on([&](Callback done) {
      store_.get(owner, round,
                 [&, done = std::move(done)](Completion result, const Pinned& block) mutable {
                   is_right =
                       block.size() == bytes && common::is_pattern(block.as<std::byte>(), pattern);
                   done(std::move(result));
                 });
    });
    if (got.ok() && !is_right) record(Kind::wrong_answer);
    return got.ok();
  }

  void commit(std::uint64_t number) {
    const Completion done =
        block_on([&](Callback then) { view_.commit({number}, std::move(then)); });
    if (done.ok()) record(Kind::committed, number);
    if (done.error.code == ErrorCode::revoked) record(Kind::refused, number);
  }

  View view_;
  Channel channel_ = view_.channel();
  Store store_{view_.channel(1), {.cache_bytes = 8 << 20}};
  Log<ViewNote>& log_;
  ViewNote note_{.view = view_.number()};
  std::uint64_t sum_of_ranks_ = 0;
};

}  // namespace

void work_in_views(const std::filesystem::path& notes) {
  Log<ViewNote> log(notes);
  ThreadPool pool(1, WorkerClass::normal);
  const Node node = Node::join(Options::from_environment(), pool);
  const auto work = [&](const View& view) {
    if (!Work(view, log).run_until(notes.parent_path() / "end"))
      throw Exception(ErrorCode::revoked, "the view has ended");
  };
  run_in_views(node, work, {.time_for_keeper = std::chrono::milliseconds::max()});
}

}  // namespace landfall::chaos
