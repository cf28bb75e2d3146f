#include "launch/commands/follower.hpp"

#include <poll.h>
#include <algorithm>
#include <fstream>
#include <list>

#include "bootstrap/directory/private_folder.hpp"
#include "launch/base/printing.hpp"
#include "launch/commands/detached.hpp"
#include "launch/commands/job_finder.hpp"
#include "launch/link/remote_start.hpp"
#include "launch/output/output_folder.hpp"

namespace landfall::launch {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using bootstrap::PrivateFolder;
using Kind = Message::Kind;

constexpr auto look_period = 50ms;
/// Another host is asked too if one takes so long to answer, and instead if it then falls silent.
constexpr auto time_to_answer = 1s;
constexpr auto time_to_be_silent = 5s;
constexpr std::size_t most_hosts_at_once = 32;

void keep_file(const fs::path& folder, const std::string& text) {
  const auto [name, contents] = split_file(text);
  if (name.empty()) return;
  PrivateFolder job(job_dir_in(folder));
  job.claim();
  job.write_once(name, contents);
}

class Follower {
 public:
  Follower(AgentSetup setup, fs::path own_folder)
      : setup_(std::move(setup)), own_folder_(std::move(own_folder)) {}

  /// Empty if no host is left to ask.
  std::optional<int> await_status() {
    for (Clock::time_point looked_at = Clock::now(); !status_;) {
      ask_more();
      if (hosts_.empty()) break;
      pollfd news{.fd = poller_.signal(), .events = POLLIN, .revents = 0};
      ::poll(&news, 1, look_period.count());
      std::ignore = poller_.take();
      // Its own wait for a reader says nothing of the host.
      silence_ += std::min<Clock::duration>(Clock::now() - looked_at, 2 * look_period);
      looked_at = Clock::now();
      for (auto host = hosts_.begin(); host != hosts_.end();)
        host = is_spent(*host) ? hosts_.erase(host) : std::next(host);
    }
    for (Host& host : hosts_) host.start.process().wait_for(host.is_followed ? 1s : 0s);
    return status_;
  }

  /// Whether the other end has not begun its errand.
  [[nodiscard]] bool is_untouched() const { return is_untouched_; }
  [[nodiscard]] const std::string& excuse() const { return excuse_; }
  [[nodiscard]] const auto& printed() const { return setup_.printed; }

 private:
  struct Host {
    Host(const AgentSetup& setup, const Poller& poller)
        : start(setup, poller, 0, /*registry=*/-1), place(setup.place) {}

    RemoteStart start;
    std::size_t place;
    unsigned round = 0;
    bool is_followed = false;
    std::string said;
  };

  [[nodiscard]] bool follows_one() const { return std::ranges::any_of(hosts_, &Host::is_followed); }

  void ask_more() {
    if (follows_one() || (!hosts_.empty() && silence_ < time_to_answer)) return;
    silence_ = {};
    const std::size_t wanted = std::min(2 * hosts_.size() + 1, most_hosts_at_once);
    for (; hosts_.size() < wanted && unasked_ > 0; --unasked_) {
      hosts_.emplace_back(setup_, poller_).round = round_;
      setup_.place = (setup_.place + 1) % setup_.logins.size();
    }
  }

  void take(const Message& message) {
    silence_ = {};
    if (message.kind == Kind::welcome) is_untouched_ = message.number == 0;
    if (message.kind == Kind::file) keep_file(own_folder_, message.text);
    if (message.kind == Kind::over) status_ = static_cast<int>(message.number);
    if (message.kind != Kind::output) return;
    print_whole(message.stream == 0 ? stdout : stderr, message.text);
    setup_.printed[OutputFile{message.process, message.stream}.name()] += message.text.size();
  }

  bool is_spent(Host& host) {
    // It would start from what had been printed when it was asked.
    if (!host.is_followed && host.round != round_) return true;
    const bool is_the_only = setup_.logins.size() == 1;
    const bool has_ended = host.start.process().wait_for({}).has_value();
    const auto note = [&](std::string_view line) {
      host.said.append(line) += '\n';
      if (is_the_only) print_whole(stderr, std::exchange(host.said, {}));
    };
    const auto heed = [&](const Message& message) {
      if (!std::exchange(host.is_followed, true)) ++round_;
      take(message);
    };
    host.start.work({heed, note, note});
    if (status_ ||
        !(has_ended || (host.is_followed && !is_the_only && silence_ > time_to_be_silent)))
      return false;
    if (excuse_.empty() || host.is_followed) excuse_ = host.said;
    // The hosts that had no copy a moment ago may have one now.
    if (host.is_followed) take_in_added(own_folder_, setup_.logins);
    if (host.is_followed && setup_.logins.size() > 1) {
      unasked_ = setup_.logins.size();
      // One that has only fallen silent would answer again, with no news.
      setup_.place = has_ended ? 0 : (host.place + 1) % setup_.logins.size();
    }
    return true;
  }

  AgentSetup setup_;
  fs::path own_folder_;
  Poller poller_;
  std::list<Host> hosts_;
  std::size_t unasked_ = setup_.logins.size();
  unsigned round_ = 0;
  Clock::duration silence_{};
  std::string excuse_;  ///< What a host that could not tell has said.
  std::optional<int> status_;
  bool is_untouched_ = true;
};

}  // namespace

void take_in_added(const fs::path& folder, std::vector<std::string>& logins) {
  std::ifstream added(folder / added_file);
  for (std::string login; std::getline(added, login);) {
    if (!login.empty() && std::ranges::count(logins, login) == 0) logins.push_back(login);
  }
}

Followed follow(AgentSetup setup, fs::path own_folder) {
  Follower follower(std::move(setup), std::move(own_folder));
  const std::optional<int> status = follower.await_status();
  return {status, follower.is_untouched(), follower.excuse(), follower.printed()};
}

}  // namespace landfall::launch
