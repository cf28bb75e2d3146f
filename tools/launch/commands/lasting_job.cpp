#include "launch/commands/lasting_job.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include "bootstrap/secret.hpp"
#include "launch/agent/agent.hpp"
#include "launch/commands/remote_folder.hpp"
#include "launch/pool/pool.hpp"
#include "launch/process/guardian.hpp"
#include "launch/process/signal_queue.hpp"
#include "launch/supervisor/supervisor.hpp"

namespace landfall::launch {
namespace {

using Kind = Message::Kind;

constexpr const char* charter_page = "charter";

Agents::Plan receive_plan(Carrier& parent, Ledger& ledger) {
  Agents::Plan plan;
  while (plan.term == 0) {
    if (parent.is_closed()) throw std::runtime_error("no agent has given this supervisor a job");
    pollfd input{.fd = STDIN_FILENO, .events = POLLIN, .revents = 0};
    ::poll(&input, 1, -1);
    parent.work([&](const Message& message) {
      if (message.kind == Kind::record) Calendar::follow(message.number);
      if (message.kind == Kind::record) ledger.apply(wire::unpack<Record>(message.text).value());
      if (message.kind == Kind::setup)
        plan = {.setup = AgentSetup::decode(message.text), .term = message.number};
    });
  }
  AgentSetup& setup = plan.setup;
  setup.port = setup.keeper_port == 0 ? 0 : setup.keeper_port + 1;
  plan.places = static_cast<Place>(setup.names.size());
  return plan;
}

/// If it cannot, it leaves streams that take nothing, and the supervisor hands over for that.
void print_into_the_folder(const AgentSetup& setup, std::uint32_t term) try {
  claim_detached_folder(setup);
  for (const std::uint32_t stream : {0, 1}) {
    const std::string path = setup.job_dir + '/' + OutputFile{term, stream}.name();
    const os::Descriptor file(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    checked(::dup2(file.get(), stream == 0 ? STDOUT_FILENO : STDERR_FILENO),
            ("open " + path).c_str());
  }
  tie_streams_to(setup.job_dir, term);
} catch (const std::exception&) {
  const os::Descriptor full(::open("/dev/full", O_WRONLY | O_CLOEXEC));
  for (const int stream : {STDOUT_FILENO, STDERR_FILENO})
    checked(::dup2(full.get(), stream), "open /dev/full");
}

/// A successor does with any port, since each rank's agent names it.
std::unique_ptr<LaunchLog> start_keeper(const Options& job, membership::KeeperSettings settings,
                                        const std::shared_ptr<membership::Storage>& storage) try {
  return std::make_unique<LaunchLog>(job, settings, storage);
} catch (const Exception&) {
  if (!settings.is_successor || std::exchange(settings.port, 0) == 0) throw;
  return std::make_unique<LaunchLog>(job, settings, storage);
}

}  // namespace

int found_lasting_job(AgentSetup setup, const Charter& charter) {
  setup.launch = bootstrap::random_value<std::uint64_t>() | 1;
  Notebook first_pages;
  first_pages.put(charter_page, charter);
  return serve_as_agent(std::move(setup), first_pages);
}

int serve_as_supervisor() {
  std::signal(SIGPIPE, SIG_IGN);
  for (const int number : {SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2})
    std::signal(number, SIG_IGN);
  Carrier parent{os::Descriptor(STDIN_FILENO)};
  Ledger ledger;
  Agents::Plan plan = receive_plan(parent, ledger);
  if (plan.setup.is_detached())
    print_into_the_folder(plan.setup, static_cast<std::uint32_t>(plan.term));
  const Notebook kept{ledger.pages()};
  Charter charter;
  kept.get(charter_page, charter);
  const Guardian guardian({});
  plan.fan_out = charter.fan_out;
  plan.registry = guardian.registry();
  const AgentSetup setup = plan.setup;
  const bool is_successor = plan.term > 1;

  RemoteRanks ranks(std::move(plan), charter.berths, charter.spares, charter.recovery.max_ranks);
  Council& council = ranks.take_over(std::move(ledger));
  const Office office = ranks.agents().office();
  const auto folder = std::make_shared<RemoteFolder>(
      setup.job_dir.empty() ? guardian.job_dir().string() : setup.job_folder(), ranks.slots(),
      setup);
  const auto founders = static_cast<Rank>(charter.berths.size());
  const auto pool = std::make_shared<Pool>(ranks, charter.recovery, founders, kept);
  ranks.on_request = [folder, pool, &ranks](Carrier& caller, const Message& request) {
    folder->list_hosts(ranks.agents().setup());
    folder->answer(caller, request);
    pool->answer(caller, request);
  };
  ranks.agents().begin({});
  parent.send({.kind = Kind::office, .text = wire::pack(office)});
  const auto storage = council.open();
  if (is_successor)
    ranks.say(fmt::format("{} has taken over as the job's supervisor and keeper", office.host));

  const Recovery& recovery = charter.recovery;
  membership::KeeperSettings settings = keeper_settings_for(ranks, recovery, is_successor);
  settings.port = setup.keeper_port;
  settings.identity = setup.launch;
  settings.secret =
      bootstrap::with_name(bootstrap::secret_from_text(setup.secret), setup.id_of_ranks(), "");
  const auto log = start_keeper({.job_id = setup.id_of_ranks()}, settings, storage);
  // The address needs no name server, but behind a translation only the name leads here.
  std::string keeper = address_of(office.host, log->port());
  if (!office.address.empty() && office.address != office.host)
    keeper = address_of(office.address, log->port()) + ',' + keeper;
  folder->name_job(keeper, setup.id_of_ranks());
  ranks.name_keeper(keeper);
  return ranks.conclude(supervise(ranks, {.start = [&](Rank rank) { ranks.restart(rank); },
                                          .recovery = recovery,
                                          .must_be_joined = charter.must_be_joined,
                                          .log = log.get(),
                                          .on_roster =
                                              [&](const membership::Roster& now) {
                                                folder->follow(now, ranks.slots());
                                                folder->list_hosts(ranks.agents().setup());
                                              },
                                          .pool = pool.get(),
                                          .founders = founders,
                                          .kept = kept,
                                          .save = std::bind_front(&RemoteRanks::save, &ranks)}));
}

}  // namespace landfall::launch
