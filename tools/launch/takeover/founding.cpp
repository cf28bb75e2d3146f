#include "launch/takeover/founding.hpp"

#include <fcntl.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "bootstrap/background.hpp"
#include "bootstrap/environment.hpp"
#include "bootstrap/rpc/interfaces.hpp"
#include "bootstrap/rpc/listener.hpp"
#include "bootstrap/secret.hpp"
#include "launch/base/hosts_text.hpp"
#include "launch/base/printing.hpp"
#include "launch/process/system.hpp"
#include "launch/takeover/inquiries.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using Kind = Message::Kind;

constexpr auto pause_between_rounds = 1s;
constexpr std::size_t most_hosts_named = 8;

/// Asks the listed hosts for the job, in rounds. On the first host it also takes the calls that are
/// meant for a supervisor, since each agent's hello says whether that knows a job.
class Search {
 public:
  Search(AgentSetup& setup, bool may_grow) : setup_(setup), may_grow_(may_grow) {
    if (setup.place != 0) return;
    for (const std::uint16_t port : {setup.port, setup.agents_port}) {
      if (os::Descriptor listener = bootstrap::try_listen({any_address(), port})) {
        listeners_.push_back(std::move(listener));
      } else if (port == setup.port) {
        is_port_taken_ = true;
      }
    }
    rpc_.serve(listeners_, accept_any, [this](bootstrap::Outcome& call) {
      if (!call.socket) return;
      callers_.emplace_back(std::move(*call.socket)).watch(poller_);
      if (!interfaces_.owns(call.remote.address)) setup_.address = as_host(call.local.address);
    });
  }

  /// Returns whether there is no job.
  bool run() {
    const bool is_marked = fs::exists(setup_.mark_file);
    // The last round begins once enough hosts are up, so that the network is too.
    for (bool is_last = false; !has_found_it_;) {
      if (inquiries_.is_idle()) {
        if (is_last) break;
        is_last = !is_marked && (is_port_taken_ || has_witnesses());
        if (!is_last && Clock::now() > began_at_ + timeout_) give_up(is_marked);
        if (is_last || Clock::now() >= next_round_) begin_round();
      }
      rpc_.wait(Clock::now() + 10ms, poller_.signal());
      while (!poller_.take().empty()) continue;
      inquiries_.work();
      callers_.remove_if(std::bind_front(&Search::has_left, this));
    }
    // They call again at once.
    for (Carrier& caller : callers_) caller.send({.kind = Kind::busy, .number = 1});
    if (!has_found_it_ && is_port_taken_) throw std::runtime_error(port_in_use(setup_.port));
    return !has_found_it_;
  }

 private:
  void begin_round() {
    next_round_ = Clock::now() + pause_between_rounds;
    for (const std::string& host : hosts_of_attempt(setup_.names, rounds_++)) {
      inquiries_.ask({.host = host, .port = setup_.agents_port}, {},
                     [this](const std::optional<Answer>& answer) {
                       has_found_it_ |= answer && answer->office.term > 0;
                     });
    }
  }

  bool has_left(Carrier& caller) {
    bool has_asked = false;
    caller.work([&](const Message& message) {
      has_asked = message.kind != Kind::hello;
      if (has_asked) {
        has_found_it_ |= wire::unpack<Question>(message.text).value_or(Question{}).office.term > 0;
      } else if (message.text.size() == sizeof(Hello)) {
        take_hello(caller, wire::load<Hello>(std::as_bytes(std::span(message.text))));
      }
    });
    return has_asked || caller.is_closed();
  }

  void take_hello(Carrier& caller, const Hello& hello) {
    if (hello.launch != 0) {
      has_found_it_ = true;
    } else if (hello.hosts == layout_ && hello.place < setup_.names.size()) {
      witnesses_.insert(hello.place);
    } else {
      caller.send({.kind = Kind::refusal, .text = other_layout});
      if (!std::exchange(has_refused_, true)) {
        print_whole(stderr,
                    "landfall: an agent has been refused, since its command, hosts file or options "
                    "differ from this one's; the job waits for another on that host\n");
      }
    }
  }

  /// A host with ranks that stays away may yet be replaced, so it is not awaited to the end.
  [[nodiscard]] bool has_witnesses() const {
    const Clock::duration waited = Clock::now() - began_at_;
    return 2 * witnesses_.size() > setup_.names.size() &&
           (!may_grow_ || waited > time_to_be_called) &&
           (waited > timeout_ / 2 || std::ranges::includes(witnesses_, setup_.founders));
  }

  [[noreturn]] void give_up(bool is_marked) const {
    if (is_marked) {
      throw std::runtime_error(fmt::format(
          "a job with this id has run here, as {} shows, and none of its agents answers; if that "
          "job has ended, start the next with a new LANDFALL_JOB_ID",
          setup_.mark_file));
    }
    std::vector<std::string> absent;
    for (Place place = 0; place < setup_.names.size() && absent.size() < most_hosts_named;
         ++place) {
      if (!witnesses_.contains(place)) absent.push_back(setup_.names[place]);
    }
    throw std::runtime_error(fmt::format(
        "the job does not start without the agents of over half of its {} hosts, and has {}; it "
        "lacks those on {}{}{}",
        setup_.names.size(), witnesses_.size(), fmt::join(absent, ", "),
        absent.size() + witnesses_.size() < setup_.names.size() ? " and more" : "",
        has_refused_ ? ", and has refused one whose hosts file, command or options differ" : ""));
  }

  AgentSetup& setup_;
  bool may_grow_;
  std::uint64_t layout_ = setup_.hash_of_layout();
  Clock::time_point began_at_ = Clock::now();
  Clock::duration timeout_ = std::max<Clock::duration>(bootstrap::join_timeout_from_environment(),
                                                       may_grow_ ? 2 * time_to_be_called : 0s);
  bootstrap::Interfaces interfaces_;
  Poller poller_;
  std::vector<os::Descriptor> listeners_;
  bootstrap::RpcLoop rpc_{setup_.key()};
  Inquiries inquiries_{rpc_, poller_};
  std::list<Carrier> callers_;
  std::set<Place> witnesses_{0};  ///< Their agents know no job.
  unsigned rounds_ = 0;
  Clock::time_point next_round_{};
  bool is_port_taken_ = false;
  bool has_refused_ = false;
  bool has_found_it_ = false;
};

}  // namespace

/// The name is of the key, from which a weak secret is costly to guess.
std::string JobMark::path_for(const AgentSetup& setup, const std::string& secret_file) {
  const wire::Secret secret = setup.key();
  const std::string key(secret.key.begin(), secret.key.end());
  return fmt::format("{}.job-{:016x}", fs::absolute(secret_file).string(),
                     bootstrap::hash_of_stage(key + setup.job_id));
}

void JobMark::leave() try {
  if (writing_.valid() && writing_.wait_for(0s) == std::future_status::ready)
    is_there_ = writing_.get();
  if (path_.empty() || is_there_ || writing_.valid() || Clock::now() < next_try_) return;
  next_try_ = Clock::now() + 10s;
  writing_ = bootstrap::in_background("mark the job", {}, [path = fs::path(path_)] {
    const os::Descriptor file(
        ::open(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
    return file && sync_file(file.get()) && sync_names_in(path.parent_path());
  });
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): a later call tries again.
}

void JobMark::remove() try {
  if (path_.empty()) return;
  if (writing_.valid()) writing_.wait_for(1s);
  bootstrap::in_background("remove the job's mark", 1s,
                           [path = std::exchange(path_, {})] { ::unlink(path.c_str()); });
} catch (const Exception&) {  // NOLINT(bugprone-empty-catch): the next job has another id.
}

bool must_found_the_job(AgentSetup& setup, bool may_grow) {
  if (setup.place != 0 && !fs::exists(setup.mark_file)) return false;
  raise_descriptor_limit();
  return Search(setup, may_grow).run();
}

}  // namespace landfall::launch
