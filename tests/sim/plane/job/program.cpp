#include "tests/sim/plane/job/program.hpp"

#include <cstring>

#include "landfall/block_on.hpp"
#include "landfall/node.hpp"
#include "landfall/thread_pool.hpp"
#include "os/thread.hpp"

namespace landfall::sim::plane {
namespace {

constexpr Tag chat_tag = 1;
constexpr Duration chat_period = 400ms;

Scheduler& world() { return Scheduler::instance(); }

class Program {
 public:
  Program(const Node& node, const Plan& plan, Life& life, Witness& witness)
      : node_(node), plan_(plan), life_(life), witness_(witness) {}

  int run() {
    witness_.note_join(life_, node_.rank(), node_.generation());
    node_.subscribe(chat_tag, {}, [&life = life_, &witness = witness_](const Message& message) {
      Stamp stamp{};
      std::memcpy(&stamp, message.bytes().data(), sizeof stamp);
      witness.note_message(life, stamp);
    });
    os::Thread chatter([this] { chat(); });
    const int status = work_in_views();
    is_done_ = true;
    chatter.join();
    std::ignore = Error(node_.close());
    return status;
  }

 private:
  void chat() {
    for (; !is_done_ && node_.size() > 1;
         world().sleep_for(world().random.between(0s, chat_period))) {
      const auto to = static_cast<Rank>(node_.rank() + 1 + world().random.below(node_.size() - 1));
      const Stamp stamp{node_.rank(), node_.generation(), world().now()};
      std::ignore = node_.send_copy(to % node_.size(), chat_tag,
                                    std::as_bytes(std::span(&stamp, 1)), [](const Completion&) {});
    }
  }

  int work_in_views() {
    for (;;) {
      const auto next = block_on<NextView>([&](auto then) { node_.next_view(std::move(then)); });
      if (next.ok()) {
        witness_.note_view(life_, next.view);
        if (work(next.view)) return 0;
        continue;
      }
      world().trace("{} gets no view: {}", life_.process.name, next.error.message);
      if (next.error.message.find("as planned") != std::string::npos)
        witness_.note_departure(life_);
      if (next.error.code != ErrorCode::no_keeper) return 1;
      world().sleep_for(plan_.step_time);
    }
  }

  /// Returns whether the work is done.
  bool work(const View& view) {
    const std::uint64_t saved = view.committed() ? view.committed()->number : 0;
    if (saved == final_commit) return true;
    for (std::uint64_t step = saved + 1; step <= plan_.last_step; ++step) {
      const Time began = world().now();
      world().sleep_for(plan_.step_time);
      if (!pass_barrier(view)) return false;
      const bool commits = plan_.do_all_commit || view.members().front() == node_.rank();
      if (commits && !commit(view, step)) return false;
      life_.step_began = began;
    }
    return pass_barrier(view) && commit(view, final_commit);
  }

  bool pass_barrier(const View& view) {
    const Time posted_at = world().now();
    const Completion done =
        block_on([&](auto then) { view.collectives().barrier(std::move(then)); });
    witness_.note_wait(life_, Witness::Wait::barrier, posted_at);
    if (!done.ok()) world().trace("{}: {}", life_.process.name, done.error.message);
    return done.ok();
  }

  bool commit(const View& view, std::uint64_t number) {
    const Time posted_at = world().now();
    Notice notice = plan_.lets_ranks_return ? view.notice() : Notice();
    if (!plan_.heeds_notices) notice.leaving.clear();
    witness_.note_consent(view, number, notice);
    const Completion done = block_on([&](auto then) {
      Commit commit{number, Witness::note_for(view.number())};
      notice ? view.commit(std::move(commit), notice, std::move(then))
             : view.commit(std::move(commit), std::move(then));
    });
    witness_.note_wait(life_, Witness::Wait::commit, posted_at);
    witness_.note_commit(life_, number, done.error);
    return done.ok();
  }

  const Node& node_;
  const Plan& plan_;
  Life& life_;
  Witness& witness_;
  bool is_done_ = false;
};

}  // namespace

int run_program(Options options, const Plan& plan, Life& life, Witness& witness) {
  options.log_level = LogLevel::info;
  options.log_sink = [&life](LogLevel, std::string_view text) {
    Witness::note_log_line(life, text);
  };
  ThreadPool pool;
  const Node node = Node::join(options, pool);
  return Program(node, plan, life, witness).run();
}

}  // namespace landfall::sim::plane
