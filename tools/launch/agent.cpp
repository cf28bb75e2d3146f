#include "launch/agent.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>
#include <cstdio>
#include <fstream>
#include <list>
#include <thread>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "bootstrap/secret.hpp"
#include "launch/detached.hpp"
#include "launch/folder_copies.hpp"
#include "launch/host_ranks.hpp"
#include "launch/remote_start.hpp"
#include "launch/signal_queue.hpp"
#include "launch/signal_witness.hpp"
#include "launch/succession.hpp"

namespace landfall::launch {
namespace {

using namespace std::chrono_literals;
using Kind = Message::Kind;

constexpr auto tick = 250ms;
/// One that leaves a lasting job stays so long for its vote, or for the ledger to do without that.
constexpr auto time_to_resign = 5s;
constexpr auto time_to_copy_the_status = 5s;
constexpr auto pause_between_searches = 2s;
/// TCP makes its first two attempts to connect within this time.
constexpr auto time_for_a_call = 2s;
constexpr auto pause_between_calls = 250ms;
/// One that cannot call the supervisor by then is started again, with a carrier of its own.
constexpr auto time_to_call_from_a_tree = 10s;
/// Slurm signals a task's processes in any order, so a rank may have failed because the job is
/// being ended. A restart waits so long.
constexpr auto time_for_slurms_signal = 500ms;
/// By then an agent that has gone from its place is no longer heard there.
constexpr auto time_to_take_a_place = 2 * longest_lull;

/// An earlier agent of this place may be here still, stopped or unaware of its loss, and its ranks
/// would hold their ports. The socket's name is in no folder, and goes with its process.
os::Descriptor succeed_earlier_agent(const AgentSetup& setup) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  fmt::format_to(&address.sun_path[1], "landfall-agent-{:016x}-{}", setup.launch, setup.place);
  const auto* const name = reinterpret_cast<const sockaddr*>(&address);
  for (const auto end = Clock::now() + 1s; Clock::now() < end; std::this_thread::sleep_for(50ms)) {
    os::Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    if (::bind(socket.get(), name, sizeof address) == 0 && ::listen(socket.get(), 1) == 0)
      return socket;
    ucred earlier{};
    socklen_t length = sizeof earlier;
    if (::connect(socket.get(), name, sizeof address) == 0 &&
        ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &earlier, &length) == 0 &&
        earlier.pid > 0 && earlier.uid == ::geteuid()) {
      ::kill(earlier.pid, SIGKILL);
    }
  }
  return {};
}

/// An agent has founded a job, and then finds that the job exists already.
struct FoundedInVain {};

std::string own_boot() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id.empty() ? "unknown" : id;
}

class Agent {
 public:
  /// `carrier` is null unless it leads to the supervisor.
  Agent(AgentSetup setup, std::shared_ptr<Carrier> carrier)
      : signals_(signals_of_a_job(setup.is_task)),
        witness_(setup.is_task ? std::make_unique<SignalWitness>() : nullptr),
        setup_(std::move(setup)),
        hello_{.life = bootstrap::random_value<std::uint64_t>() | 1,
               .launch = setup_.launch,
               .hosts = setup_.hash_of_layout(),
               .place = setup_.place,
               .attempt = setup_.attempt} {
    poller_.add(signals_.signal());
    if (setup_.is_lasting())
      succession_.emplace(setup_, hello_.life, rpc_, poller_, ranks_.registry());
    if (carrier) greet(std::move(carrier));
  }
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;
  /// The agents that it has started have their own links to the supervisor.
  ~Agent() {
    for (Errand& errand : errands_) errand.start.process().let_go();
  }

  void found(Notebook first_pages) {
    Succession& succession = succession_.value();
    first_pages.put(page_of("seat", setup_.place),
                    Agents::KeptSeat{.life = hello_.life, .port = succession.port()});
    succession.found(first_pages.pages);
    setup_.supervisor.clear();  // Until that says where it listens.
  }

  int run() {
    while (!is_done()) {
      Clock::duration nap = succession_ ? succession_->time_to_sleep() : tick;
      if (copy_.is_busy()) nap = 1ms;
      rpc_.wait(Clock::now() + std::min<Clock::duration>(nap, tick), poller_.signal());
      while (!poller_.take().empty()) continue;
      take_signals(0s);
      // It counts only time in which it runs, so that a pause of its whole host ends nothing.
      const auto since = std::min<Clock::duration>(Clock::now() - looked_at_, pulse_period);
      silence_ += since;
      looked_at_ = Clock::now();
      if (const std::shared_ptr<Carrier> carrier = link_.carrier()) {
        const auto take_if_present = [&](const Message& message) {
          if (link_.carrier() == carrier) take(message);
        };
        if (carrier->work(take_if_present) > 0) silence_ = {};
      }
      if (succession_ && !status_) attend_to(*succession_, since);
      ranks_.look_after();
      copy_.work(link_);
      if (notice_ends_at_ && (ranks_.is_empty() || Clock::now() >= *notice_ends_at_))
        leave(SIGTERM);
      errands_.remove_if(std::bind_front(&Agent::has_ended, this));
      if (link_.owes_a_confirmation() || Clock::now() >= next_pulse_) {
        link_.send_pulse();
        next_pulse_ = Clock::now() + pulse_period;
      }
      if (!status_) keep_in_touch();
    }
    if (status_ && supervisor() != nullptr) await_supervisor();
    return status_.value_or(128 + leaves_for_);
  }

 private:
  struct Errand {
    Errand(const AgentSetup& setup, const Poller& poller)
        : place(setup.place), attempt(setup.attempt), start(setup, poller, 0, /*registry=*/-1) {}

    std::uint32_t place;
    std::uint32_t attempt;
    RemoteStart start;
  };

  [[nodiscard]] bool is_done() const {
    if (status_ && copy_.is_busy() && Clock::now() < over_at_ + time_to_copy_the_status)
      return false;
    if (status_) return link_.is_all_confirmed() || !link_.is_open() || silence_ > longest_lull;
    if (leaves_for_ == 0 || !ranks_.is_empty()) return false;
    if (!succession_) return link_.is_all_confirmed() || !is_welcome_;
    const auto has_me = [this](const Voters& voters) {
      return voters.contains(setup_.place) && voters.at(setup_.place).life == hello_.life;
    };
    const Ledger& ledger = succession_->ledger();
    return leaving_for_ > time_to_resign ||
           (!is_supervisors_parent_ && (link_.is_all_confirmed() || !is_welcome_) &&
            !has_me(ledger.voters()) && !has_me(ledger.earlier()));
  }

  /// Whether another supervisor could take over.
  [[nodiscard]] bool has_voters() const {
    return succession_ && !succession_->ledger().voters().empty();
  }
  Process* supervisor() { return succession_ ? succession_->supervisor() : nullptr; }

  void attend_to(Succession& succession, Clock::duration since) {
    succession.work(since);
    follow_the_term(succession);
    is_supervisors_parent_ = supervisor() != nullptr;
    if (const std::optional<Exit>& exit = succession.supervisors_exit(); exit && !has_voters()) {
      ranks_.end_all();
      link_.attach(nullptr);
      status_ = std::max(exit->code, EXIT_FAILURE);
    }
    if (leaves_for_ == 0 || is_supervisors_parent_) return;
    if (ranks_.is_empty()) leaving_for_ += since;
    // After a handover, its vote is needed first.
    if (has_resigned_ || !link_.is_open() || !is_welcome_in_term_) return;
    has_resigned_ = true;
    succession.resign();
    link_.send({Kind::resigned});
  }

  /// A link belongs to one term.
  void follow_the_term(const Succession& succession) {
    const Office& office = succession.office();
    if (std::exchange(office_term_, office.term) != office.term) {
      hello_.launch = setup_.launch = office.launch;
      setup_.supervisor = {office.host};
      setup_.port = office.port;
      is_calling_.reset();
      next_call_ = {};
    }
    const std::uint64_t earlier = std::exchange(hello_.term, succession.term());
    if (earlier == hello_.term || earlier == 0) return;
    if (link_.carrier()) link_.carrier()->close();
    link_ = {};
    is_welcome_in_term_ = false;
    if (notice_ends_at_) send_farewell(Kind::notice);
    if (is_leaving_) send_farewell(Kind::leaving);
    if (has_resigned_) link_.send({Kind::resigned});
    ranks_.retell();
  }

  /// It may yet find that the job has failed.
  void await_supervisor() {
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

  void greet(std::shared_ptr<Carrier> carrier) {
    ++hello_.carriers;
    hello_.was_welcomed = is_welcome_in_term_ || has_had_a_rank_ ? 1 : 0;
    if (succession_) {
      hello_.position = succession_->ledger().position();
      hello_.port = succession_->port();
    }
    Message hello{.kind = Kind::hello};
    wire::append(hello.text, wire::bytes_of(hello_));
    carrier->watch(poller_);
    carrier->send(hello);
    link_.attach(std::move(carrier));
    next_call_ = Clock::now() + longest_lull;
  }

  void take(const Message& message) {
    if (link_.accept(message)) return obey(message);
    if (message.kind == Kind::refusal) throw std::runtime_error(message.text);
    if (message.kind == Kind::busy) {
      if (Clock::now() - began_at_ > time_to_take_a_place) throw std::runtime_error(message.text);
      link_.attach(nullptr);
      next_call_ = Clock::now() + pause_between_calls;
    }
    if (succession_ && message.kind == Kind::pulse && message.number != 0) {
      succession_->note_led();
      copy_.note_pulse();
    }
    if (succession_ && (message.kind == Kind::welcome || message.kind == Kind::office)) {
      succession_->learn_of(wire::unpack<Office>(message.text).value_or(Office{}));
      follow_the_term(*succession_);
    }
    if (message.kind != Kind::welcome) return;
    next_call_ = {};
    is_welcome_in_term_ = true;
    if (std::exchange(is_welcome_, true)) return;
    hello_.launch = setup_.launch = message.number;
    if (!succession_) mark_ = succeed_earlier_agent(setup_);
  }

  void obey(const Message& order) {
    if (order.kind == Kind::over) {
      ranks_.end_all();
      status_ = static_cast<int>(order.number);
      over_at_ = Clock::now();
    } else if (order.kind == Kind::release) {
      if (!is_leaving_) leave(SIGTERM);
    } else if (order.kind == Kind::start_agent) {
      start_agent(order.rank, order.process);
    } else if (order.kind == Kind::record) {
      const bool had_voters = has_voters();
      link_.send(succession_.value().take_record(order));
      if (!had_voters && has_voters() && setup_.is_detached() && setup_.attempt == 0)
        mark_as_lasting(setup_, true);
    } else if (order.kind == Kind::copy) {
      copy_.take(order);
    } else {
      // In a lasting job, a supervisor that has been replaced can still give a welcome.
      if (order.kind == Kind::start && !std::exchange(has_had_a_rank_, true) && succession_)
        mark_ = succeed_earlier_agent(setup_);
      if (order.kind == Kind::start && order.process > 1 && setup_.is_task)
        take_signals(time_for_slurms_signal);
      ranks_.obey(order);
    }
  }

  void start_agent(std::uint32_t place, std::uint32_t attempt) try {
    AgentSetup setup = setup_;
    setup.place = place;
    setup.attempt = attempt;
    setup.is_direct = false;
    errands_.emplace_back(setup, poller_);
  } catch (const std::system_error&) {
    link_.send({Kind::unreached, place, attempt});
  }

  /// What the command prints is dropped. If it has failed, the launcher's own attempt says why.
  bool has_ended(Errand& errand) {
    errand.start.work({[](const Message&) {}});
    if (!errand.start.process().wait_for({})) return false;
    link_.send({Kind::unreached, errand.place, errand.attempt});
    return true;
  }

  void take_signals(Clock::duration duration) {
    const Clock::time_point end = Clock::now() + duration;
    do {
      for (const int number : signals_.take(end)) handle_signal(number);
    } while (Clock::now() < end);
  }

  void handle_signal(int number) {
    // A hang-up of the launcher's ssh ends only that carrier.
    if (number == SIGCHLD || number == SIGTSTP || (number == SIGHUP && setup_.attempt > 0)) return;
    if (supervisor() != nullptr && (number == SIGUSR1 || number == SIGUSR2))
      return void(::kill(supervisor()->pid(), number));
    if (number == SIGTERM) doomed_boot_ = own_boot();
    if (number == SIGTERM && !is_leaving_ && !notice_ends_at_ && ranks_.may_be_drained()) {
      notice_ends_at_ = Clock::now() + time_to_drain_itself;
      send_farewell(Kind::notice);
    } else if (number == SIGHUP || number == SIGINT || number == SIGQUIT || number == SIGTERM) {
      leave(number);
    } else {
      pass_on(number);
    }
  }

  void send_farewell(Kind kind) { link_.send({.kind = kind, .text = doomed_boot_}); }

  void pass_on(int number) {
    if (!witness_ || !witness_->has_got(number)) ranks_.signal(number);
  }

  void leave(int number) {
    pass_on(number);
    notice_ends_at_.reset();
    is_leaving_ = true;
    send_farewell(Kind::leaving);
    ranks_.refuse_more(number);
    if (setup_.is_task) return;  // Slurm decides how long the rank has.
    if (std::exchange(leaves_for_, number) != 0) {
      ranks_.end_all();
      if (is_supervisors_parent_) leaving_for_ = 2 * time_to_resign;
    }
    ranks_.signal(SIGCONT);
  }

  /// After an outage, TCP may take as long again to send anything on an old connection.
  void keep_in_touch() {
    if (silence_ > patience()) give_up("does not answer");
    if (succession_ && std::exchange(must_search_, false)) search_for_the_office(*succession_);
    if (is_supervisors_parent_ && !has_voters() && !setup_.is_detached()) search_for_an_elder();
    const bool is_heard = link_.is_open() && silence_ < longest_lull;
    if (is_heard || !is_calling_.expired() || Clock::now() < next_call_) return;
    bootstrap::Endpoints endpoints;
    for (const std::string& host : setup_.supervisor) {
      const bootstrap::Listing listing = resolver_.look_up(host);
      if (!listing.problem.empty()) problem_ = listing.problem;
      for (const wire::Endpoint& at : listing.endpoints)
        endpoints.push_back({at.address, setup_.port});
    }
    if (endpoints.empty()) return;
    const auto call = std::make_shared<bool>();
    is_calling_ = call;
    rpc_.call(interfaces_.foreign_first(endpoints), {{.purpose = wire::Purpose::log}},
              time_for_a_call,
              [this, call,
               was_closed = link_.carrier() && !link_.is_open()](bootstrap::Outcome& outcome) {
                if (is_calling_.lock() == call) end_call(outcome, was_closed);
              });
  }

  /// The job may have gone on without its first host.
  void search_for_the_office(Succession& succession) {
    if (Clock::now() < next_search_) return;
    if (const auto answer =
            find_office(setup_.key(), setup_.names, setup_.agents_port, searches_++))
      succession.learn_of(answer->office);
    next_search_ = Clock::now() + pause_between_searches;
  }

  /// A first host that has rebooted may have looked for the job before its network was up.
  void search_for_an_elder() {
    if (Clock::now() < std::max(next_search_, began_at_ + pause_between_searches)) return;
    const std::vector<std::string> others(setup_.names.begin() + 1, setup_.names.end());
    const auto answer = find_office(setup_.key(), others, setup_.agents_port, searches_++);
    if (answer && !answer->is_orphan && answer->office.launch != setup_.launch)
      throw FoundedInVain{};
    next_search_ = Clock::now() + pause_between_searches;
  }

  void end_call(bootstrap::Outcome& outcome, bool was_closed) {
    if (outcome.socket) {
      has_called_ = true;
      return greet(std::make_shared<Carrier>(std::move(*outcome.socket)));
    }
    next_call_ = Clock::now() + pause_between_calls;
    problem_ = outcome.problem;
    const bool is_foreign = outcome.result == bootstrap::Result::foreign;
    if (is_foreign && !is_welcome_ && !link_.is_open() && silence_ > longest_lull)
      give_up("does not take this agent");
    const bool is_refused = is_foreign || !outcome.refusals.empty();
    if (succession_ && has_voters()) {
      if (is_refused && !link_.is_open()) succession_->note_gone();
      return;
    }
    // A refusal alone may be a firewall's. And some launchers cannot be called at all.
    if (was_closed && (is_refused || !has_called_) && supervisor() == nullptr) give_up("has gone");
    must_search_ = !is_welcome_ && setup_.attempt == 0;
  }

  [[nodiscard]] Clock::duration patience() const {
    if (is_welcome_ || setup_.is_direct) return std::chrono::seconds(setup_.patience);
    if (setup_.attempt > 0) return time_to_call_from_a_tree;
    return bootstrap::join_timeout_from_environment();
  }

  [[noreturn]] void give_up(const char* reason) const {
    throw std::runtime_error(fmt::format("the job's supervisor {}, so this agent ends{} ({})",
                                         reason, ranks_.is_empty() ? "" : " its ranks", problem_));
  }

  SignalQueue signals_;
  std::unique_ptr<SignalWitness> witness_;
  AgentSetup setup_;
  Hello hello_;
  Poller poller_;
  bootstrap::RpcLoop rpc_{setup_.key()};
  bootstrap::Resolver resolver_;
  bootstrap::Interfaces interfaces_;
  Link link_;
  os::Descriptor mark_;
  FolderCopy copy_{setup_};
  HostRanks ranks_{setup_, link_, poller_};  // They go before the link, whose end says so.
  std::list<Errand> errands_;
  std::optional<Succession> succession_;

  Clock::time_point began_at_ = Clock::now();
  Clock::time_point looked_at_ = began_at_;
  Clock::time_point next_pulse_{};
  Clock::time_point next_call_{};
  Clock::duration silence_{};
  std::weak_ptr<bool> is_calling_;  ///< The call's handler has it.
  bool has_called_ = false;
  bool is_welcome_ = false;
  bool is_leaving_ = false;
  std::optional<Clock::time_point> notice_ends_at_;
  std::string doomed_boot_;  ///< Once it has had SIGTERM.
  std::string problem_ = "no call has ended";
  int leaves_for_ = 0;  ///< The signal that has told it to.
  std::optional<int> status_;

  // In a lasting job.
  Clock::time_point over_at_{};
  std::uint64_t office_term_ = 0;
  bool is_welcome_in_term_ = false;
  bool has_had_a_rank_ = false;
  bool is_supervisors_parent_ = false;
  bool has_resigned_ = false;
  Clock::duration leaving_for_{};
  bool must_search_ = false;
  unsigned searches_ = 0;
  Clock::time_point next_search_{};
};

os::Descriptor copy_of(int stream) {
  return os::Descriptor(checked(::fcntl(stream, F_DUPFD_CLOEXEC, 0), "use a standard stream"));
}

}  // namespace

int serve_as_agent(AgentSetup setup, const std::optional<Notebook>& first_pages) {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  try {
    Agent agent(setup, nullptr);
    if (first_pages) agent.found(*first_pages);
    return agent.run();
  } catch (const FoundedInVain&) {
    setup.launch = 0;
  }
  return Agent(std::move(setup), nullptr).run();
}

void serve_launcher() {
  std::signal(SIGPIPE, SIG_IGN);
  raise_descriptor_limit();
  const auto carrier = std::make_shared<Carrier>(copy_of(STDIN_FILENO), copy_of(STDOUT_FILENO));
  const AgentSetup setup = receive_setup(*carrier);
  if (setup.errand != AgentSetup::Errand::run_ranks) return attend_to_detached(setup, *carrier);
  if (!setup.doomed_boot.empty() && setup.doomed_boot == own_boot()) {
    std::fputs("landfall: this host has been told to end, and has not rebooted since\n", stderr);
    std::_Exit(no_connection);  // As for a host that is down, which is tried again.
  }
  checked(::chdir(setup.folder.c_str()), ("enter the working folder " + setup.folder).c_str());
  Agent(setup, setup.is_direct ? carrier : nullptr).run();
  say_goodbye();
}

}  // namespace landfall::launch
