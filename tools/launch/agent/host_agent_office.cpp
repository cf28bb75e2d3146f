#include "bootstrap/directory/private_folder.hpp"
#include "launch/agent/host_agent.hpp"
#include "launch/base/printing.hpp"
#include "launch/link/agents.hpp"
#include "launch/output/output_folder.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;

constexpr auto pause_between_searches = 2s;

}  // namespace

void Agent::found(Notebook first_pages) {
  Succession& succession = succession_.value();
  first_pages.put(page_of("seat", setup_.place),
                  Agents::KeptSeat{.life = hello_.life, .port = succession.port()});
  succession.found(first_pages.pages);
  setup_.supervisor.clear();  // Until that says where it listens.
}

void Agent::attend_to(Succession& succession, Clock::duration since) {
  succession.work(since);
  follow_the_term(succession);
  is_supervisors_parent_ = supervisor() != nullptr;
  if (const std::optional<Exit>& exit = succession.supervisors_exit(); exit && !has_voters()) {
    ranks_.end_all();
    link_.attach(nullptr);
    status_ = std::max(exit->code, EXIT_FAILURE);
  }
  if (succession.has_run_out()) return end_without_a_supervisor();
  if (leaves_for_ != 0 && !is_supervisors_parent_) resign(since);
}

void Agent::resign(Clock::duration since) {
  if (ranks_.is_empty()) leaving_for_ += since;
  // Only a voter hears of a next supervisor, which would need that output.
  if (holds_output()) return;
  if (ranks_.is_empty()) resigning_for_ += since;
  if (may_have_a_vote()) {
    if (!std::exchange(is_resigning_, true)) link_.send({Kind::resigning});
  } else if (!std::exchange(has_resigned_, true)) {
    link_.send({Kind::resigned});
  }
}

void Agent::end_without_a_supervisor() {
  ranks_.end_all();
  link_.attach(nullptr);
  status_ = EXIT_FAILURE;
  const std::string cause =
      "landfall: the job ends, since the supervisor has failed on one host after another\n";
  if (!setup_.is_detached()) return void(print_whole(stderr, cause));
  try {
    const OutputFile errors{static_cast<std::uint32_t>(hello_.term), 1};
    if (is_own_folder(setup_)) bootstrap::PrivateFolder(setup_.job_dir).write(errors.name(), cause);
    write_status(setup_, EXIT_FAILURE);
  } catch (const Exception&) {  // NOLINT(bugprone-empty-catch): another host's copy may get it.
  }
}

void Agent::follow_the_term(const Succession& succession) {
  const Office& office = succession.office();
  if (std::exchange(office_term_, office.term) != office.term) {
    hello_.launch = setup_.launch = office.launch;
    setup_.supervisor = {office.host};
    if (!office.address.empty())
      setup_.supervisor.insert(setup_.supervisor.begin(), office.address);
    setup_.port = office.port;
    is_calling_.reset();
    next_call_ = {};
  }
  const std::uint64_t earlier = std::exchange(hello_.term, succession.term());
  if (earlier == hello_.term || earlier == 0) return;
  if (link_.carrier()) link_.carrier()->close();
  link_ = {};
  lifeline_.reset();
  if (setup_.has_wrapper()) errands_.clear();  // The next supervisor does not know of them.
  is_welcome_in_term_ = false;
  if (notice_ends_at_) send_farewell(Kind::notice);
  if (is_leaving_) send_farewell(Kind::leaving);
  if (is_resigning_) link_.send({Kind::resigning});
  if (has_resigned_) link_.send({Kind::resigned});
  ranks_.retell();
}

void Agent::await_supervisor() {
  if (link_.carrier()) link_.carrier()->close();
  const Exit exit = supervisor()->wait();
  if (exit.signal == 0 && status_ == 0) status_ = exit.code;
  if (!setup_.is_detached()) return;
  // Until the job has joined, the shell that has started the first agent writes the status.
  if (succession_.value().ledger().has_entries() || setup_.attempt > 0) {
    write_status(setup_, status_.value());
  } else {
    mark_as_lasting(setup_, false);
  }
}

void Agent::search_for_the_office(Succession& succession) {
  if (Clock::now() < next_search_) return;
  if (const auto answer = find_office(setup_.key(), setup_.names, setup_.agents_port, searches_++))
    succession.learn_of(answer->office);
  next_search_ = Clock::now() + pause_between_searches;
}

}  // namespace landfall::launch
