#include "launch/agent/host_ranks.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "bootstrap/directory/berths.hpp"
#include "bootstrap/directory/private_folder.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/held_signal.hpp"
#include "bootstrap/notes.hpp"
#include "bootstrap/work_file.hpp"
#include "launch/base/finish_gate.hpp"
#include "launch/base/printing.hpp"
#include "launch/base/ranks.hpp"
#include "launch/output/lines.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using bootstrap::Mark;
using Kind = Message::Kind;

constexpr std::uint64_t bytes_a_message = 64 << 10;
constexpr std::chrono::seconds mending_period{1};

}  // namespace

HostRanks::HostRanks(const AgentSetup& setup, Link& link, const Poller& poller)
    : setup_(setup), link_(link), poller_(poller) {
  write_files();
}

/// A cleaner of TMPDIR may take them, or their folder.
void HostRanks::write_files() {
  bootstrap::PrivateFolder folder(guardian_.scratch());
  if (setup_.is_task) return;
  folder.claim();
  std::string berths;
  for (const auto& [rank, line] : berths_) (berths += line) += '\n';
  for (const auto& [name, text] : {std::pair<const char*, const std::string*>{"berths", &berths},
                                   {"keeper", &keeper_},
                                   {"secret", &setup_.secret},
                                   {"hosts", &setup_.hosts}}) {
    if (are_files_old_ || !folder.has(name)) folder.write(name, *text, bootstrap::Flush::no);
  }
  are_files_old_ = false;
}

void HostRanks::mend_files() try {
  next_mending_ = Clock::now() + mending_period;
  write_files();
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the disk may have room next time.
}

fs::path HostRanks::file_of(Rank rank, const char* ending) const {
  return guardian_.scratch() / fmt::format("{}.{}", rank, ending);
}

void HostRanks::obey(const Message& order) {
  if (order.kind == Kind::start) return start(order);
  if (order.kind == Kind::signal) return signal(static_cast<int>(order.number));
  if (order.kind == Kind::room) note_printed(order);
  if (order.kind == Kind::drainable) is_job_drainable_ = true;
  if (order.kind == Kind::berths) {
    find_out_if_drainable();  // The rank's new host must know now.
    auto news = wire::unpack<decltype(berths_)>(order.text).value_or(berths_);
    for (auto& [rank, line] : news) berths_[rank] = std::move(line);
  }
  if (order.kind == Kind::berths || order.kind == Kind::keeper) {
    if (order.kind == Kind::keeper) keeper_ = order.text;
    are_files_old_ = true;
    return mend_files();
  }
  if (order.kind == Kind::flush) {
    for (auto& [rank, child] : children_) send_output(rank, child, /*takes_all=*/true);
    return link_.send(order);
  }
  const auto found = children_.find(order.rank);
  if (found == children_.end() || found->second.number != order.process) return;
  if (order.kind == Kind::kill) return kill(order.rank);
  if (order.kind == Kind::room) found->second.streams.at(order.stream).note_printed(order.number);
  if (order.kind == Kind::gate) found->second.board.set(Mark::passed, order.number);
  if (order.kind == Kind::debt)
    found->second.streams.at(order.stream)
        .excuse(wire::unpack<std::uint64_t>(order.text).value_or(0));
}

Environment HostRanks::variables_of(Rank rank, const Child& child) const {
  const fs::path& folder = guardian_.scratch();
  Environment variables = setup_.variables;
  variables["LANDFALL_RANK"] = std::to_string(rank);
  variables[bootstrap::notes_variable] = file_of(rank, "notes");
  if (child.number > 1 || child.order.is_successor) variables["LANDFALL_RESTARTED"] = "1";
  if (child.order.is_successor) variables[bootstrap::successor_variable] = "1";
  if (child.resumes > 0) variables["LANDFALL_STAGE"] = stage_of_resume(child.resumes);
  if (struct stat pipe{}; ::fstat(child.streams[0].pipe(), &pipe) == 0)
    variables[output_variable] = name_of_pipe(pipe);
  if (setup_.is_task) return variables;
  variables["LANDFALL_JOB_ID"] = setup_.id_of_ranks();
  variables["LANDFALL_LAUNCH"] = fmt::format("{:016x}", setup_.launch);
  variables["LANDFALL_SECRET_FILE"] = folder / "secret";
  variables["LANDFALL_HOSTS"] = folder / "hosts";
  if (setup_.is_lasting()) variables["LANDFALL_KEEPER"] = folder / "keeper";
  if (variables.contains("LANDFALL_RECOVERS"))
    variables[bootstrap::notice_variable] = notice_file();
  variables[bootstrap::WorkFile::variable] = file_of(rank, "work");
  variables["LANDFALL_SLOW_AFTER"] = fmt::format("{}ms", setup_.slow_after_ms);
  variables[bootstrap::berths_variable] = folder / "berths";
  variables[bootstrap::own_berth_variable] = child.order.berth;
  if (variables["LANDFALL_SIZE"] != "1") variables[bootstrap::meeting_variable] = folder / "hosts";
  return variables;
}

void HostRanks::start(const Message& order) {
  // A new supervisor repeats the orders that may have been lost.
  const auto ended = last_ends_.find(order.rank);
  if (ended != last_ends_.end() && ended->second.process >= order.process) return;
  if (children_.contains(order.rank)) {
    if (children_.at(order.rank).number >= order.process) return;
    kill(order.rank);
  }
  Child& child = children_[order.rank];
  child.number = order.process;
  child.resumes = order.stream;
  child.order = wire::unpack<StartOrder>(order.text).value_or(StartOrder{});
  if (refusal_ != 0) return report_end(order.rank, {128 + refusal_, refusal_});
  try {
    spawn(order.rank, child, order.number);
  } catch (const std::system_error& error) {
    send_output({Kind::output, order.rank, child.number, /*stream=*/1, 0,
                 fmt::format("landfall: {}\n", error.what())});
    report_end(order.rank, {cannot_start});
  }
}

std::array<os::Descriptor, 2> HostRanks::open_streams(Child& child, std::uint64_t window) const {
  std::array<os::Descriptor, 2> childs_ends;
  for (std::size_t stream = 0; stream < childs_ends.size(); ++stream) {
    Pipe pipe = Pipe::open();
    ::fcntl(pipe.reading.get(), F_SETFL, O_NONBLOCK);
    poller_.add(pipe.reading.get());
    child.streams.at(stream).open(std::move(pipe.reading), window, child.board, stream);
    childs_ends.at(stream) = std::move(pipe.writing);
  }
  return childs_ends;
}

void HostRanks::spawn(Rank rank, Child& child, std::uint64_t window) {
  const std::string board = notes_.clear(rank);
  for (const char* ending : {"notes", "notes.stage", "work"}) fs::remove(file_of(rank, ending));
  child.board = notes_.slot_of(rank);
  const auto childs_ends = open_streams(child, window);
  child.board.set(Mark::gate, child.board.get(Mark::pipe));
  Environment variables = variables_of(rank, child);
  variables[bootstrap::notes_board_variable] = board;
  child.process.emplace(ProcessSpec{.command = setup_.command,
                                    .environment = variables,
                                    .input = setup_.is_task ? STDIN_FILENO : -1,
                                    .registry = guardian_.registry(),
                                    .pid_variable = bootstrap::pid_variable,
                                    .open_outputs = {childs_ends[0].get(), childs_ends[1].get()},
                                    .has_own_session = true,
                                    .inherited = notes_.descriptor()});
}

void HostRanks::send_output(Rank rank, Child& child, bool takes_all) {
  for (std::uint32_t index = 0; index < child.streams.size(); ++index) {
    RankStream& stream = child.streams.at(index);
    for (std::uint64_t left = stream.due(takes_all); left > 0;) {
      std::string bytes = stream.take(std::min(left, bytes_a_message));
      if (bytes.empty()) break;
      left -= bytes.size();
      send_output({Kind::output, rank, child.number, index, 0, std::move(bytes)});
    }
    if (const auto debt = stream.new_debt(Clock::now()))
      link_.send({Kind::debt, rank, child.number, index, debt->unsent, wire::pack(debt->end)});
  }
}

void HostRanks::send_output(const Message& output) {
  link_.send(output);
  if (!setup_.is_lasting()) return;
  Unprinted& unprinted = unprinted_[{output.rank, output.process, output.stream}];
  unprinted.bytes += output.text;
  unprinted.has_ended = output.text.empty();
}

void HostRanks::note_printed(const Message& room) {
  const auto found = unprinted_.find({room.rank, room.process, room.stream});
  if (found == unprinted_.end()) return;
  if (room.number == 0) return void(unprinted_.erase(found));
  auto& [bytes, taken, has_ended] = found->second;
  taken = std::min(taken + room.number, bytes.size());
  const std::size_t whole = std::string_view(bytes).substr(0, taken).rfind('\n') + 1;
  const std::size_t printed = taken - whole >= longest_line_bytes ? taken : whole;
  bytes.erase(0, printed);
  taken -= printed;
}

void HostRanks::retell() {
  for (auto& [rank, child] : children_) {
    for (RankStream& stream : child.streams) stream.begin_term();
    child.told_request = child.board.get(Mark::passed);
  }
  for (auto& [key, unprinted] : unprinted_) {
    const auto [rank, process, stream] = key;
    const auto child = children_.find(rank);
    const auto again = std::exchange(unprinted.taken, 0);
    if (child != children_.end() && child->second.number == process)
      child->second.streams.at(stream).note_unprinted(again);
    if (!unprinted.bytes.empty())
      link_.send({Kind::output, rank, process, stream, 0, unprinted.bytes});
    if (unprinted.has_ended) link_.send({Kind::output, rank, process, stream});
  }
  if (is_job_drainable_) link_.send({Kind::drainable});
  for (const auto& [rank, end] : last_ends_) link_.send(end);
  for (const auto& [rank, child] : children_) {
    tell_stop(rank, child);
    if (!child.told_failures.empty()) tell_failures(rank, child);
  }
}

/// They still count if this host is lost before the script has ended.
void HostRanks::tell_failures(Rank rank, const Child& child) {
  link_.send({Kind::passed_over, rank, child.number, 0, 0, wire::pack(child.told_failures)});
}

void HostRanks::tell_stop(Rank rank, const Child& child) {
  link_.send({Kind::stopped, rank, child.number, child.told_stop.first, child.told_stop.second});
}

void HostRanks::kill(Rank rank) {
  // One that the kernel holds must not hold up the agent, so it is not waited for.
  Process& process = children_.at(rank).process.value();
  process.signal(SIGKILL);
  const std::optional<Exit> exit = process.wait_for(std::chrono::milliseconds(500));
  if (!exit) process.let_go();
  report_end(rank, exit.value_or(Exit{128 + SIGKILL, SIGKILL}));
}

void HostRanks::report_end(Rank rank, const Exit& exit) {
  Child& child = children_.at(rank);
  send_output(rank, child, /*takes_all=*/true);
  for (const std::uint32_t stream : {0, 1}) send_output({Kind::output, rank, child.number, stream});
  Ending ending{rank, exit};
  if (child.process) ending = Ending::of_child(rank, child.process->pid(), exit, notes_of(rank));
  if (child.told_to_end != SIGTERM || !is_owed_sigterm(rank)) ending.note_signal(child.told_to_end);
  // The sender of a notice may have named the program too, which only its own handler would know.
  if (holds_sigterm_since_ && !ending.notes.has(bootstrap::Note::left_sigterm_alone))
    ending.note_signal(SIGTERM);
  const Message end{Kind::ended, rank, child.number, 0, 0, wire::pack(ending)};
  link_.send(end);
  if (setup_.is_lasting()) last_ends_[rank] = end;
  children_.erase(rank);
}

void HostRanks::look_after() {
  for (auto next = children_.begin(); next != children_.end();) {
    auto& [rank, child] = *next++;
    Process& process = child.process.value();
    // A script dies of a SIGTERM for all processes, but its program can still be drained.
    const bool lives_on = holds_sigterm_since_ && process.is_outlived_by(notes_of(rank).process);
    if (const std::optional<Exit> exit = lives_on ? std::nullopt : process.wait_for({})) {
      report_end(Rank{rank}, *exit);
      continue;
    }
    const std::uint64_t asked = child.board.get(Mark::asked);
    send_output(rank, child, /*takes_all=*/asked > child.told_request);
    if (asked > child.told_request)
      link_.send({Kind::gate, rank, child.number, 0, child.told_request = asked});
    if (!child.stop_watch.is_due()) continue;
    const bootstrap::Notes notes = notes_of(rank);
    child.stop_watch.look(process.pid(), notes);
    if (std::exchange(child.told_failures, notes.earlier) != notes.earlier)
      tell_failures(rank, child);
    if (child.sigterm_at && !holds_sigterm_since_ && is_owed_sigterm(rank)) send_sigterm(child);
    const auto stop = child.stop_watch.verdict();
    const decltype(child.told_stop) word(child.stop_watch.crash(), stop ? stop->count() + 1 : 0);
    if (std::exchange(child.told_stop, word) != word) tell_stop(rank, child);
  }
  if (Clock::now() >= next_mending_) {
    mend_files();
    find_out_if_drainable();
  }
  if (setup_.slow_after_ms > 0 && Clock::now() >= next_work_report_) report_work();
}

void HostRanks::report_work() {
  next_work_report_ = Clock::now() + bootstrap::WorkFile::period(setup_.slow_after());
  std::map<Rank, wire::Work> laps;
  std::uint64_t ran_ns = 0;
  std::uint64_t busiest_ns = 0;
  for (auto& [rank, child] : children_) {
    const std::optional<wire::Work> total = bootstrap::WorkFile::read(file_of(rank, "work"));
    if (!total || !heeds_notices(rank)) continue;
    const wire::Work told = std::exchange(child.told_work, *total);
    // The next program of a script begins at zero.
    if (total->elapsed_ns <= told.elapsed_ns || total->expected_ns <= told.expected_ns ||
        total->spent_ns <= told.spent_ns)
      continue;
    const wire::Work& lap = laps[rank] = *total - told;
    ran_ns += lap.ran_ns;
    busiest_ns = std::max(busiest_ns, lap.busiest_ns);
  }
  for (auto& [rank, lap] : laps) {
    if (laps.size() > 1) lap.share_cores(cores_, ran_ns, busiest_ns);
    link_.send({Kind::work, rank, children_.at(rank).number, 0, 0, wire::pack(lap)});
  }
}

bool HostRanks::heeds_notices(Rank rank) {
  return notes_of(rank).has(bootstrap::Note::heeds_notices);
}

bool HostRanks::may_keep_copies() {
  return std::ranges::any_of(children_, [this](auto& each) {
    return notes_of(each.first).has(bootstrap::Note::keeps_copies);
  });
}

/// The supervisor tells all agents, since a host's new processes may have yet to say it themselves.
void HostRanks::find_out_if_drainable() {
  if (is_job_drainable_ || setup_.is_task || !setup_.variables.contains("LANDFALL_RECOVERS"))
    return;
  is_job_drainable_ = std::ranges::any_of(
      children_, [this](const auto& each) { return heeds_notices(each.first); });
  if (is_job_drainable_) link_.send({Kind::drainable});
}

bool HostRanks::may_be_drained() {
  find_out_if_drainable();
  return is_job_drainable_ && !is_empty();
}

void HostRanks::end_all() {
  // All at once, so that no rank lives to report the loss of another.
  signal(SIGKILL);
  while (!children_.empty()) kill(children_.begin()->first);
}

}  // namespace landfall::launch
