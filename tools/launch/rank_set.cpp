#include "launch/rank_set.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "launch/keeper.hpp"

namespace landfall::launch {

RankSet::RankSet(Rank size, Output output, const Guardian& guardian, const std::string& farewell)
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
    for (LabelledPipe& pipe : slots_[rank].pipes) {
      pipe.farewell = std::make_shared<Cue>(farewell);
      pipes.push_back(&pipe);
    }
  }
  relay_.emplace(pipes, guardian.scratch());
}

// All at once, so that no rank lives to report the loss of another.
RankSet::~RankSet() { signal_all(SIGKILL); }

void RankSet::start(Rank rank, RankSpec spec) {
  slots_.at(rank).spec = std::move(spec);
  launch(rank, slots_[rank].spec.command);
}

void RankSet::restart(Rank rank) {
  const RankSpec& spec = slots_.at(rank).spec;
  ++slots_[rank].restarts;
  launch(rank, spec.restart_command ? spec.restart_command() : spec.command);
}

void RankSet::launch(Rank rank, const Command& command) {
  Slot& slot = slots_.at(rank);
  if (slot.process) {
    // An ssh that lingers may carry other ranks' connections.
    if (slot.process->is_regarded_as_ended()) set_aside(rank);
    slot.process.reset();
    for (const LabelledPipe& pipe : slot.pipes) {
      pipe.seams->add(pipe.path);
      pipe.farewell->forget_pulse();
    }
  }
  if (std::exchange(slot.has_run, true)) slot.spec.environment.emplace("LANDFALL_RESTARTED", "1");
  const bool is_local = !slot.spec.remote_input;
  if (is_local) {
    slot.spec.environment[bootstrap::notes_variable] = notes_file(rank);
    std::filesystem::remove(notes_file(rank));
  }
  InputSocket input = slot.spec.remote_input ? InputSocket::open() : InputSocket{};
  const ProcessSpec spec{.command = command,
                         .environment = slot.spec.environment,
                         .input = input.childs.get(),
                         .output = relay_ ? slot.pipes[0].path : output_file(rank),
                         .errors = relay_ ? slot.pipes[1].path : errors_file(rank),
                         .registry = guardian_.registry(),
                         .pid_variable = slot.spec.pid_variable};
  slot.process = slot.spec.starter ? slot.spec.starter(spec) : std::make_unique<Process>(spec);
  input.childs = {};
  slot.remote_input = InputQueue(std::move(input.ours));
  if (slot.spec.remote_input)
    slot.remote_input.write(*slot.spec.remote_input + keeper::input(moves_));
}

Process& RankSet::set_aside(Rank rank) {
  Process& present = process(rank);
  set_aside_.push_back(std::move(slots_[rank].process));
  return present;
}

Process& RankSet::process(Rank rank) const {
  if (!started(rank)) throw std::logic_error(fmt::format("rank {} has not been started", rank));
  return *slots_[rank].process;
}

bool RankSet::has_earlier_proxies() const {
  return std::ranges::any_of(set_aside_, [](const auto& earlier) {
    return earlier->is_regarded_as_ended() && !earlier->own_exit();
  });
}

std::optional<Exit> RankSet::farewell_of(Rank rank) const {
  const Slot& slot = slots_.at(rank);
  // One closes each stream, but the way from the host may have merged them.
  std::vector<Exit> exits;
  for (const LabelledPipe& pipe : slot.pipes) {
    for (const std::string& mark : pipe.farewell->marks(pipe.path)) {
      if (const auto exit = keeper::exit_in(mark, slot.restarts)) exits.push_back(*exit);
    }
  }
  return exits.size() < 2 ? std::nullopt : std::optional(exits.back());
}

bootstrap::Notes RankSet::notes_of(Rank rank) const try {
  bootstrap::Notes notes;
  if (!is_remote(rank)) notes = bootstrap::Notes::parse(contents_of(notes_file(rank)));
  for (const LabelledPipe& pipe : slots_[rank].pipes) {
    notes.sum |= keeper::notes_in(pipe.farewell->marks(pipe.path), slots_[rank].restarts).sum;
  }
  return notes;
} catch (const std::system_error&) {
  return {};
}

bool RankSet::has_more_output(Rank rank) try {
  std::uint64_t bytes = 0;
  bool is_full = false;
  for (const LabelledPipe& pipe : slots_.at(rank).pipes) {
    const Seams::Level level = pipe.seams->level(pipe.path);
    bytes += level.written_bytes;
    is_full = is_full || level.is_full;
  }
  return std::exchange(slots_[rank].output_bytes, bytes) != bytes || is_full;
} catch (const std::system_error&) {
  return false;
}

std::size_t RankSet::held_bytes() const {
  std::size_t sum = 0;
  for (const Slot& slot : slots_) {
    for (const LabelledPipe& pipe : slot.pipes) sum += pipe.seams->held_bytes();
  }
  return sum;
}

void RankSet::send_pulse(Rank rank) {
  Slot& slot = slots_.at(rank);
  if (slot.remote_input.flush()) slot.remote_input.write(slot.pipes.at(0).farewell->own_pulse());
}

std::string RankSet::last_pulse_of(Rank rank) const {
  std::string pulse;
  for (const LabelledPipe& pipe : slots_.at(rank).pipes) pulse += pipe.farewell->last_pulse();
  return pulse;
}

void RankSet::ask_for_echo(Rank rank, std::size_t number) {
  Slot& slot = slots_.at(rank);
  slot.remote_input.write(slot.pipes.at(0).farewell->line_with(Cue::echo_mark(number)));
}

std::size_t RankSet::echoes_of(Rank rank, std::size_t number) const {
  std::size_t count = 0;
  for (const LabelledPipe& pipe : slots_.at(rank).pipes)
    count += std::ranges::count(pipe.farewell->marks(pipe.path), Cue::echo_mark(number));
  return count;
}

void RankSet::end_if_stopped(Rank rank) {
  slots_.at(rank).remote_input.write(fmt::format("{}\n", keeper::end_if_stopped));
}

void RankSet::pass_on_receipts() {
  using enum receipt::Answer;
  for (Rank rank = 0; rank < size(); ++rank) {
    for (const LabelledPipe& pipe : slots_[rank].pipes) {
      const receipt::Answer answer = pipe.answer->exchange(none);
      if (answer == none) continue;
      is_remote(rank)
          ? slots_[rank].remote_input.write(answer == written ? "written\n" : "refused\n")
          : receipt::give(notes_file(rank), answer == written);
    }
  }
}

void RankSet::tell_of_move(const std::string& line) {
  moves_ += line;
  for (Slot& slot : slots_) slot.remote_input.write(keeper::order_to_note(line));
}

void RankSet::pass_on(int signal_number) {
  for (Slot& slot : slots_) {
    if (slot.spec.remote_input) {
      slot.remote_input.write(fmt::format("{}\n", ::sigabbrev_np(signal_number)));
    } else if (slot.process) {
      slot.process->signal(signal_number);
    }
  }
}

bool RankSet::flush_inputs() {
  bool is_done = true;
  for (Slot& slot : slots_) is_done = slot.remote_input.flush() && is_done;
  return is_done;
}

void RankSet::signal_all(int signal_number) const {
  for (const Slot& slot : slots_) {
    if (slot.process) slot.process->signal(signal_number);
  }
}

std::filesystem::path RankSet::file(Rank rank, const char* stream) const {
  if (output_ == Output::inherited) return {};
  return guardian_.scratch() / fmt::format("{}.{}", rank, stream);
}

std::filesystem::path RankSet::notes_file(Rank rank) const {
  return guardian_.scratch() / fmt::format("{}.notes", rank);
}

}  // namespace landfall::launch
