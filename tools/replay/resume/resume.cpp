#include "replay/resume/resume.hpp"

#include <map>
#include <thread>

#include <fmt/format.h>

#include "landfall/block_on.hpp"
#include "replay/messaging/view_messenger.hpp"
#include "replay/resume/saver.hpp"

namespace landfall::replay {
namespace {

/// A checkpoint waits for the next cut after it is due, and each cut costs a vote.
constexpr double cuts_per_interval = 8;

/// Tasks take at least as long as the bound says, so cuts are at least that far apart in time.
Position spacing_for(const Totals& totals, std::chrono::duration<double> interval) {
  constexpr double most_cuts = 1 << 17;
  constexpr double least_cuts = 64;  // The bound may be far too low, as when bytes cost nothing.
  const double cuts = std::clamp(
      totals.lower_bound_seconds() / interval.count() * cuts_per_interval, least_cuts, most_cuts);
  return static_cast<Position>(static_cast<double>(totals.tasks) / cuts) + 1;
}

/// The number after "replay" changes with the order of tasks, or with what a part saves.
std::string subject_of(const Totals& totals) {
  return fmt::format("replay 1 of graph {:016x} in {} parts", totals.fingerprint,
                     totals.machine.ranks);
}

Resumption resumption_of(const Restored& restored, const Remainder& rest) {
  Resumption resumption{.start = static_cast<Position>(restored.step)};
  std::map<std::pair<PartId, BlockKey>, const Pinned*> saved;
  for (const auto& [part, key, bytes] : restored.blocks) {
    saved[{part, key}] = &bytes;
    if (key == Saver::digest_key) resumption.digest += bytes.as<std::uint64_t>().front();
  }
  for (BlockIndex task = 0; task < rest.given; ++task) {
    const auto found = saved.find({rest.origins[task], rest.part.blocks[task].position});
    if (found == saved.end()) {
      throw Exception(
          ErrorCode::bad_checkpoint,
          fmt::format("the checkpoint lacks the block of task {}", rest.part.blocks[task].task_id));
    }
    resumption.given.push_back(*found->second);
  }
  return resumption;
}

/// One process's way through the views of its job.
class Resumer {
 public:
  Resumer(Part own, LandfallMessenger& messenger, Scheduler& scheduler, ReplayOptions options,
          const ResumeOptions& resume)
      : messenger_(messenger),
        scheduler_(scheduler),
        options_(std::move(options)),
        resume_(resume),
        own_(parts_.emplace(own.rank, std::move(own)).first->second),
        checkpoints_(messenger.node(), {resume.folder, subject_of(own_.totals)}) {
    // A cap would reorder the sends that `remainder_of` has put in order.
    options_.window.bulk_sends = Window::unlimited;
    if (!options_.on_progress) return;
    options_.on_progress = [this, show = options_.on_progress](std::uint64_t done) {
      const Remainder& rest = turn_->rest;
      show(rest.skipped + std::max<std::uint64_t>(done, rest.given) - rest.given);
    };
  }

  void run() {
    std::optional<Exception> failure;
    do {
      const NextView next =
          block_on<NextView>([&](auto then) { messenger_.node().next_view(std::move(then)); });
      if (!next.ok()) give_up({next.error.code, next.error.message});
      settle();
      turn_ = std::make_unique<Turn>(*this, next.view);
      if (failure) tell(fmt::format("interrupted: {}", failure->what()));
      failure.reset();
      try {
        work();
      } catch (const std::exception& error) {
        failure = turn_->attempt.fail(error);
        if (failure->code() == ErrorCode::replaced) give_up(*failure);
        // A wrong block or a bad folder would only come again after a restart.
        if (!calls_for_next_view(failure->code())) messenger_.node().abort(1, failure->what());
        scheduler_.wait_until_idle();  // No worker posts any more.
      }
      if (turn_->has_concluded) turn_->attempt.write_trace();
    } while (failure);
  }

 private:
  /// All that lasts for one view.
  struct Turn {
    Turn(Resumer& resumer, View own_view)
        : view(std::move(own_view)),
          messenger(resumer.messenger_, view),
          attempt(messenger, view.members(), resumer.scheduler_, resumer.options_),
          saver(resumer.checkpoints_, view, attempt, resumer.scheduler_) {}

    View view;
    Remainder rest;
    ViewMessenger messenger;
    Attempt attempt;
    Saver saver;
    bool has_concluded = false;
  };

  void work() {
    const Clock::time_point began = Clock::now();
    auto& [view, rest, messenger, attempt, saver, has_concluded] = *turn_;
    attempt.agree_on_graph(own_);
    const std::vector<Rank> owners = deal_parts(view, own_.totals.machine.ranks);
    std::vector<PartId> mine;
    for (PartId part = 0; part < owners.size(); ++part) {
      if (owners[part] == messenger.rank()) mine.push_back(part);
    }
    Restored restored = restore(mine);
    if (restored.state == Restored::State::finished) return;
    const std::chrono::duration<double> reading = Clock::now() - began;

    rest = remainder_of(parts_named(mine), owners, static_cast<Position>(restored.step));
    Resumption resumption = resumption_of(std::exchange(restored, {}), rest);
    resumption.cut_spacing = attempt.team().broadcast(spacing_for(own_.totals, resume_.interval));
    resumption.warms_memory = view.number() == 1;  // Later, all the others would wait for it.
    const std::uint64_t digest = resumption.digest;
    history_.recoveries = view.number() - 1;
    history_.has_joined_late = view.generation_of(messenger.rank()) > 0;
    history_.resumed_tasks = resumption.start;
    attempt.start(rest.part, std::move(resumption));
    history_.first_start = history_.first_start.value_or(attempt.started_at());
    tell(fmt::format("view {}: {} ranks go on with {} tasks done, after {:.3f} s of reading",
                     view.number(), view.members().size(), history_.resumed_tasks,
                     reading.count()));

    saver.run(rest, mine, digest, resume_.interval, [this](Position cut, const Error& error) {
      history_.checkpoints += error ? 0 : 1;
      tell(error ? fmt::format("no checkpoint: {}", error.message)
                 : fmt::format("saved {} tasks", cut));
    });
    attempt.conclude(history_);
    has_concluded = true;
    // The report is out, so a keeper that is down by now is no reason to fail.
    const Error error =
        block_on([&](Callback done) { checkpoints_.finish(std::move(done)); }).error;
    if (calls_for_next_view(error.code)) throw Exception(error.code, error.message);
  }

  Restored restore(const std::vector<PartId>& parts) {
    auto restored = block_on<Restored>(
        [&](auto then) { checkpoints_.restore(turn_->view, parts, std::move(then)); });
    if (restored.ok()) return restored;
    if (restored.error.code != ErrorCode::bad_checkpoint || !resume_.folder.empty())
      throw Exception(restored.error.code, restored.error.message);
    tell(fmt::format("starting again: {}", restored.error.message));
    return {};
  }

  std::vector<const Part*> parts_named(const std::vector<PartId>& names) {
    std::erase_if(parts_, [&](const auto& entry) {
      return &entry.second != &own_ && !std::ranges::binary_search(names, entry.first);
    });
    std::vector<const Part*> parts;
    for (const PartId name : names) {
      if (!parts_.contains(name)) parts_.emplace(name, resume_.load_part(name));
      const Part& part = *parts.emplace_back(&parts_.at(name));
      if (subject_of(part.totals) != subject_of(own_.totals) ||
          part.knows_relays != own_.knows_relays ||
          part.totals.machine.link_bits_per_second != own_.totals.machine.link_bits_per_second) {
        throw std::invalid_argument(
            fmt::format("parts {} and {} were not prepared together", own_.rank, name));
      }
    }
    return parts;
  }

  /// Waits until nothing uses the last turn's memory. Its view has ended.
  void settle() {
    while (turn_ && (turn_->saver.is_waiting() || turn_->attempt.awaits_store()))
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    scheduler_.wait_until_idle();
    turn_.reset();
  }

  [[noreturn]] void give_up(const Exception& failure) {
    if (options_.on_failure) options_.on_failure(failure.what());
    messenger_.node().close();
    settle();
    throw failure;
  }

  void tell(const std::string& line) const {
    if (resume_.on_news && turn_->attempt.team().leads()) resume_.on_news(line);
  }

  LandfallMessenger& messenger_;
  Scheduler& scheduler_;
  ReplayOptions options_;
  const ResumeOptions& resume_;
  std::map<PartId, Part> parts_;
  const Part& own_;
  Checkpoints checkpoints_;
  History history_;
  std::unique_ptr<Turn> turn_;
};

}  // namespace

void run_with_checkpoints(Part own, LandfallMessenger& messenger, Scheduler& scheduler,
                          const ReplayOptions& options, const ResumeOptions& resume) {
  Resumer(std::move(own), messenger, scheduler, options, resume).run();
}

}  // namespace landfall::replay
