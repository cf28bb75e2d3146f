#include "tests/sim/launcher/job/program.hpp"

#include <unistd.h>

#include "landfall/block_on.hpp"
#include "landfall/checkpoints.hpp"
#include "landfall/recovery.hpp"
#include "landfall/thread_pool.hpp"

namespace landfall::sim::launcher {
namespace {

constexpr PartId parts = 12;

void throw_if(const Error& error) {
  if (error) throw Exception(error.code, error.message);
}

void await(auto post) { throw_if(block_on(post).error); }

/// A rank's work in one view.
class Work {
 public:
  Work(const View& view, Checkpoints* checkpoints, const Habits& habits, Witness& witness)
      : view_(view), checkpoints_(checkpoints), habits_(habits), witness_(witness) {
    const std::vector<Rank> owners = deal_parts(view, parts);
    for (PartId part = 0; part < parts; ++part) {
      if (owners[part] == view.channel().rank()) own_parts_.push_back(part);
    }
  }

  void run() {
    if (restore()) {
      witness_.note_view(view_, step_);
      while (take_step()) continue;
      finish();
    }
    witness_.note_finish();
  }

 private:
  /// False if the work is done.
  bool restore() {
    if (checkpoints_ == nullptr) {
      step_ = view_.committed().value_or(Commit{}).number;
      return step_ != final_commit;
    }
    const auto restored = block_on<Restored>(
        [&](auto then) { checkpoints_->restore(view_, own_parts_, std::move(then)); });
    throw_if(restored.error);
    step_ = restored.step;
    return restored.state != Restored::State::finished;
  }

  /// False after the last.
  bool take_step() {
    const Time began = world().now();
    world().sleep_for(habits_.step_time);
    std::array<int, 2> votes{view_.notice() ? 1 : 0, habits_.is_to_finish ? 1 : 0};
    await([&](auto then) { view_.collectives().allreduce(votes, Reduce::max, std::move(then)); });
    const auto [has_notice, is_last] = votes;
    witness_.note_step(++step_, began);
    print("step");
    if (is_last == 0 && (has_notice != 0 || step_ % habits_.steps_per_save == 0)) save();
    return is_last == 0;
  }

  void save() {
    std::vector<SavedBlock> blocks;
    for (const PartId part : own_parts_)
      blocks.push_back({.part = part, .bytes = std::as_bytes(std::span(&step_, 1))});
    await([&](auto then) {
      checkpoints_ != nullptr ? checkpoints_->save(step_, blocks, std::move(then))
                              : view_.commit({step_, ""}, view_.notice(), std::move(then));
    });
    witness_.note_save(step_);
  }

  void finish() {
    if (view_.members().back() == view_.channel().rank()) print("result");
    await([&](auto then) { view_.collectives().barrier(std::move(then)); });
    await([&](auto then) {
      checkpoints_ != nullptr ? checkpoints_->finish(std::move(then))
                              : view_.commit({final_commit, ""}, std::move(then));
    });
  }

  void print(const std::string& word) {
    // Any view's result will do.
    const std::string line = word == "result"
                                 ? "<<result"
                                 : fmt::format("<<{} {} of view {} by {}", word, step_,
                                               view_.number(), Kernel::caller().process.name);
    witness_.note_line(line);
    std::ignore = ::write(STDOUT_FILENO, (line + '\n').data(), line.size() + 1);
  }

  const View& view_;
  Checkpoints* checkpoints_;
  const Habits& habits_;
  Witness& witness_;
  std::vector<PartId> own_parts_;
  std::uint64_t step_ = 0;
};

}  // namespace

int run_program(const Habits& habits, Witness& witness) {
  const std::string& name = Kernel::caller().process.name;
  Options options = Options::from_environment();
  options.program = "launched";
  options.log_sink = [&name](LogLevel, std::string_view text) {
    world().trace("{}: {}", name, text);
  };
  ThreadPool pool;
  const Node node = Node::join(options, pool);
  std::optional<Checkpoints> checkpoints;
  if (habits.has_checkpoints) checkpoints.emplace(node);
  Checkpoints* const saves = checkpoints ? &*checkpoints : nullptr;
  try {
    run_in_views(
        node, [&](const View& view) { Work(view, saves, habits, witness).run(); },
        {.on_setback = [&](const Error& error) { world().trace("{}: {}", name, error.message); }});
  } catch (const Exception& error) {
    world().trace("{} fails: {}", name, error.what());
    // With an open node, which must not say goodbye as one that has done its work.
    std::exit(EXIT_FAILURE);  // NOLINT(concurrency-mt-unsafe): it is simulated.
  }
  std::ignore = Error(node.close());
  return EXIT_SUCCESS;
}

}  // namespace landfall::sim::launcher
