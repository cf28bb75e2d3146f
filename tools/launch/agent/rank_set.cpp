#include "launch/agent/rank_set.hpp"

#include <fmt/format.h>

#include "bootstrap/notes.hpp"

namespace landfall::launch {

RankSet::RankSet(Rank size, Output output, const Guardian& guardian)
    : output_(output), guardian_(guardian) {
  if (size < 1 || size > max_ranks) {
    throw std::invalid_argument(fmt::format("a job has 1 to {} ranks, not {}", max_ranks, size));
  }
  slots_.resize(size);
  if (output == Output::inherited || output == Output::captured) return;

  std::vector<LabelledPipe*> pipes;
  for (Rank rank = 0; rank < size; ++rank) {
    const std::string label = fmt::format("[{}] ", rank);
    slots_[rank].pipes = {{output_file(rank), label, output == Output::labelled ? stdout : stderr},
                          {errors_file(rank), label, stderr}};
    for (LabelledPipe& pipe : slots_[rank].pipes) pipes.push_back(&pipe);
  }
  relay_.emplace(pipes, guardian.scratch());
  std::vector<LabelledPipe> opened;
  opened.reserve(pipes.size());
  for (const LabelledPipe* const pipe : pipes) opened.push_back(*pipe);
  gate_ = std::make_shared<LocalGate>(std::move(opened));
}

// All at once, so that no rank lives to report the loss of another.
RankSet::~RankSet() { pass_on(SIGKILL, /*ends_the_job=*/true); }

void RankSet::start(Rank rank, RankSpec spec) {
  slots_.at(rank).spec = std::move(spec);
  restart(rank);
}

void RankSet::restart(Rank rank) {
  Slot& slot = slots_.at(rank);
  if (slot.process) {
    slot.process.reset();
    for (const LabelledPipe& pipe : slot.pipes) pipe.progress->add_seam(pipe.path);
  }
  if (std::exchange(slot.has_run, true)) slot.spec.environment.emplace("LANDFALL_RESTARTED", "1");
  slot.spec.environment[bootstrap::notes_variable] = notes_file(rank);
  std::filesystem::remove(notes_file(rank));
  slot.stop_watch = {};
  slot.request = {};
  slot.spec.environment[bootstrap::notes_board_variable] = notes_.clear(rank);
  if (struct stat pipe{}; relay_ && ::stat(slot.pipes[0].path.c_str(), &pipe) == 0) {
    slot.spec.environment[output_variable] = name_of_pipe(pipe);
    slot.board = notes_.slot_of(rank);
    slot.board.set(bootstrap::Mark::gate, pipe.st_ino);
  }
  slot.process = std::make_unique<Process>(
      ProcessSpec{.command = slot.spec.command,
                  .environment = slot.spec.environment,
                  .output = relay_ ? slot.pipes[0].path : output_file(rank),
                  .errors = relay_ ? slot.pipes[1].path : errors_file(rank),
                  .registry = guardian_.registry(),
                  .pid_variable = slot.spec.pid_variable,
                  .inherited = notes_.descriptor()});
}

void RankSet::resume(unsigned count) {
  for (Slot& slot : slots_) slot.spec.environment["LANDFALL_STAGE"] = stage_of_resume(count);
}

Process& RankSet::set_aside(Rank rank) {
  Process& present = process(rank);
  set_aside_.push_back(std::move(slots_[rank].process));
  return present;
}

Process& RankSet::process(Rank rank) const {
  if (!slots_.at(rank).process)
    throw std::logic_error(fmt::format("rank {} has not been started", rank));
  return *slots_[rank].process;
}

std::optional<Ending> RankSet::ending_of(Rank rank) {
  Slot& slot = slots_.at(rank);
  gate_->answer(slot.board, slot.pipes, slot.request);
  const std::optional<Exit> exit = process(rank).wait_for({});
  if (!exit) return std::nullopt;
  return Ending::of_child(rank, process(rank).pid(), *exit, notes_.read(rank, notes_file(rank)));
}

std::optional<std::chrono::milliseconds> RankSet::stop_of(Rank rank) {
  Slot& slot = slots_.at(rank);
  if (slot.stop_watch.is_due())
    slot.stop_watch.look(process(rank).pid(), notes_.read(rank, notes_file(rank)));
  return slot.stop_watch.verdict();
}

int RankSet::crash_of(Rank rank) {
  if (!ending_of(rank)) stop_of(rank);
  return slots_[rank].stop_watch.crash();
}

std::vector<bootstrap::Notes::Failure> RankSet::earlier_failures_of(Rank rank) {
  return notes_.read(rank, notes_file(rank)).earlier;
}

/// A restart that has failed leaves no process.
void RankSet::kill(Rank rank) {
  if (slots_.at(rank).process) slots_[rank].process->signal(SIGKILL);
}

void RankSet::pass_on(int signal_number, bool /*ends_the_job*/) {
  for (const Slot& slot : slots_) {
    if (slot.process) slot.process->signal(signal_number);
  }
}

membership::MayFinish RankSet::finish_gate() {
  return [gate = gate_](const membership::Job& stage) {
    return gate->may_finish(FinishingView::of(stage));
  };
}

std::filesystem::path RankSet::file(Rank rank, const char* stream) const {
  if (output_ == Output::inherited) return {};
  return guardian_.scratch() / fmt::format("{}.{}", rank, stream);
}

std::filesystem::path RankSet::notes_file(Rank rank) const {
  return guardian_.scratch() / fmt::format("{}.notes", rank);
}

}  // namespace landfall::launch
