#include "replay/resume/resume.hpp"

#include <map>
#include <thread>

#include <fmt/format.h>

#include "landfall/block_on.hpp"
#include "landfall/recovery.hpp"
#include "replay/messaging/view_messenger.hpp"
#include "replay/resume/saver.hpp"

namespace landfall::replay {
namespace {

/// A checkpoint waits for the next cut after it is due, and each cut costs a vote.
constexpr double cuts_per_interval = 8;
/// So does a host that is to be given back, and a cloud's notice is short.
constexpr double most_seconds_to_a_cut = 3;

/// Tasks take at least as long as the bound says, so cuts are at least that far apart in time.
Position spacing_for(const Totals& totals, std::chrono::duration<double> interval) {
  constexpr double most_cuts = 1 << 17;
  constexpr double least_cuts = 64;  // The bound may be far too low, as when bytes cost nothing.
  const double between_cuts = std::min(interval.count() / cuts_per_interval, most_seconds_to_a_cut);
  const double cuts =
      std::clamp(totals.lower_bound_seconds() / between_cuts, least_cuts, most_cuts);
  return static_cast<Position>(static_cast<double>(totals.tasks) / cuts) + 1;
}

/// The number after "replay" changes with the order of tasks, or with what a part saves.
std::string subject_of(const Totals& totals) {
  return fmt::format("replay 2 of graph {:016x} in {} parts", totals.fingerprint,
                     totals.machine.ranks);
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
        checkpoints_(messenger.node(),
                     {resume.folder, subject_of(own_.totals), resume.folder_interval}) {
    // A cap would reorder the sends that `remainder_of` has put in order.
    options_.window.bulk_sends = Window::unlimited;
    if (!options_.on_progress) return;
    options_.on_progress = [this, show = options_.on_progress](std::uint64_t done) {
      const Remainder& rest = turn_->rest;
      show(rest.skipped + std::max<std::uint64_t>(done, rest.given) - rest.given);
    };
  }

  void run() {
    const auto tell_of_outage = [this](const Error& error) {
      if (error.code == ErrorCode::no_keeper) tell(fmt::format("waiting: {}", error.message));
    };
    try {
      run_in_views(messenger_.node(), [this](const View& view) { take_turn(view); },
                   {resume_.time_for_keeper, tell_of_outage});
    } catch (const Exception& failure) {
      give_up(failure);
    }
    if (trace_failure_) std::rethrow_exception(trace_failure_);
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
    std::optional<Images> images;
    ViewMessenger messenger;
    Attempt attempt;
    Saver saver;
  };

  void take_turn(const View& view) {
    settle();
    turn_ = std::make_unique<Turn>(*this, view);
    if (!interruption_.empty()) tell(fmt::format("interrupted: {}", interruption_));
    try {
      work();
    } catch (const std::exception& error) {
      const Exception failure = turn_->attempt.fail(error);
      interruption_ = failure.what();
      if (failure.code() != ErrorCode::replaced) {
        // A wrong block or a bad folder would only come again after a restart.
        if (!calls_for_next_view(failure.code())) messenger_.node().abort(1, failure.what());
        scheduler_.wait_until_idle();  // No worker posts any more.
      }
      throw Exception(failure);
    }
  }

  void work() {
    const Clock::time_point began = Clock::now();
    auto& [view, rest, images, messenger, attempt, saver] = *turn_;
    attempt.agree_on_graph(own_);
    Layout layout(deal(), [this](Rank part) -> const Part& { return part_named(part); });
    images.emplace(layout, messenger.rank());
    std::optional<Resumption> restored = restore(layout);
    read_part_ = {};
    if (!restored) return;
    Resumption resumption = std::move(*restored);
    const std::chrono::duration<double> reading = Clock::now() - began;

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

    saver.run(rest, *images, digest, resume_.interval, [this](Position cut, const Error& error) {
      history_.checkpoints += error ? 0 : 1;
      tell(error ? fmt::format("no checkpoint: {}", error.message)
                 : fmt::format("saved {} tasks", cut));
    });
    attempt.conclude(history_);
    write_trace();
    const Error error = insist([this] {
      const Error failure =
          block_on([&](Callback done) { checkpoints_.finish(std::move(done)); }).error;
      // The report is out, and checkpoints in memory end with the job whatever the keeper says.
      return failure.code == ErrorCode::no_keeper && resume_.folder.empty() ? Error() : failure;
    });
    if (error) throw Exception(error.code, error.message);
  }

  /// Repeats a call of the checkpoints for as long as the cause of its failure may pass.
  Error insist(const std::function<Error()>& call) const {
    constexpr int most_setbacks = 10;
    const Clock::time_point end = Clock::now() + resume_.time_for_keeper;
    for (int setbacks = 0;;) {
      Error error = call();
      const bool may_pass = (error.code == ErrorCode::try_again && ++setbacks <= most_setbacks) ||
                            (error.code == ErrorCode::no_keeper && Clock::now() < end);
      if (!may_pass) return error;
      tell(fmt::format("waiting: {}", error.message));
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
  }

  /// It comes before the final commit, after which nothing is restarted. A failure waits until
  /// then, so that the other ranks finish theirs.
  void write_trace() {
    try {
      turn_->attempt.write_files();
    } catch (const std::exception&) {
      trace_failure_ = std::current_exception();
    }
    turn_->attempt.team().barrier();
  }

  std::vector<Hands> deal() {
    const std::vector<Rank> owners = deal_parts(turn_->view, own_.totals.machine.ranks);
    // Ranks remember these, since a lost rank can no longer say how much work it had.
    work_us_.resize(owners.size());
    if (own_.rank < owners.size()) work_us_[own_.rank] = work_of(own_);
    block_on_success([&](Callback done) {
      turn_->view.collectives().allreduce(work_us_, Reduce::max, std::move(done));
    });
    std::erase_if(parts_, [&](const auto& entry) {
      return entry.first != own_.rank && owners[entry.first] == entry.first;
    });
    const std::span<const Rank> members = turn_->view.members();
    return deal_hands(owners, work_us_,
                      {std::ranges::lower_bound(members, owners.size()), members.end()});
  }

  /// Also sets the turn's remainder. Empty if the work is finished.
  std::optional<Resumption> restore(Layout& layout) {
    bool may_start_again = false;
    bool has_fallen_back = false;
    const auto read = [&](const std::vector<PartId>& images) {
      Restored restored;
      const Error error = insist([&] {
        restored = block_on<Restored>(
            [&](auto then) { checkpoints_.restore(turn_->view, images, std::move(then)); });
        return restored.error;
      });
      may_start_again = restored.may_start_again;
      if (error) throw Exception(error.code, error.message);
      if (restored.has_fallen_back && !std::exchange(has_fallen_back, true))
        tell("the checkpoint in memory is lost, so the folder's is used");
      return restored;
    };
    try {
      SavedState saved(layout, own_.rank, read);
      if (saved.is_finished()) return std::nullopt;
      turn_->rest = remainder_of(layout, own_.rank, saved.cut());
      return Resumption{saved.cut(), saved.blocks_for(turn_->rest), saved.digest()};
    } catch (const Exception& error) {
      if (!may_start_again) throw;
      tell(fmt::format("starting again: {}", error.what()));
    }
    turn_->rest = remainder_of(layout, own_.rank, 0);
    return Resumption{};
  }

  const Part& part_named(Rank name) {
    if (const auto known = parts_.find(name); known != parts_.end()) return known->second;
    if (!read_part_) read_part_ = resume_.open_parts();
    Part part = read_part_(name);
    if (subject_of(part.totals) != subject_of(own_.totals) ||
        part.knows_relays != own_.knows_relays ||
        part.totals.machine.link_bits_per_second != own_.totals.machine.link_bits_per_second) {
      throw std::invalid_argument(
          fmt::format("parts {} and {} were not prepared together", own_.rank, name));
    }
    return parts_.emplace(name, std::move(part)).first->second;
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
    std::ignore = Error(messenger_.node().close());  // `failure` explains any loss.
    settle();
    throw failure;
  }

  void tell(const std::string& line) const {
    const bool leads = turn_ ? turn_->attempt.team().leads() : messenger_.rank() == 0;
    if (resume_.on_news && leads) resume_.on_news(line);
  }

  LandfallMessenger& messenger_;
  Scheduler& scheduler_;
  ReplayOptions options_;
  const ResumeOptions& resume_;
  std::map<PartId, Part> parts_;
  const Part& own_;
  std::function<Part(Rank)> read_part_;  ///< It may hold the whole graph.
  Checkpoints checkpoints_;
  std::vector<std::uint64_t> work_us_;  ///< Of each part, or 0.
  History history_;
  std::string interruption_;  ///< Of the last turn.
  std::exception_ptr trace_failure_;
  std::unique_ptr<Turn> turn_;
};

}  // namespace

void run_with_checkpoints(Part own, LandfallMessenger& messenger, Scheduler& scheduler,
                          const ReplayOptions& options, const ResumeOptions& resume) {
  Resumer(std::move(own), messenger, scheduler, options, resume).run();
}

}  // namespace landfall::replay
