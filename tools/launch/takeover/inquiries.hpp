#pragma once

#include <list>
#include <memory>
#include <optional>

#include "bootstrap/directory/resolver.hpp"
#include "bootstrap/rpc/rpc_loop.hpp"
#include "launch/link/agent_setup.hpp"
#include "launch/link/link.hpp"
#include "launch/takeover/election.hpp"

namespace landfall::launch {

/// It may have the whole ledger.
inline constexpr std::chrono::seconds time_for_an_answer{4};
/// A job's orphans, or its supervisor's agent, call the first host within this time.
inline constexpr auto time_to_be_called = Election::time_to_be_orphaned + 2 * pulse_period;
inline constexpr std::size_t hosts_in_an_attempt = 32;

/// This thread's. Its answers outlive a try, which a slow name server may outlast.
bootstrap::Resolver& names();
/// Without ports. Empty if the name server fails, or takes longer than `patience`.
bootstrap::Endpoints addresses_of(const std::string& host,
                                  Clock::duration patience = bootstrap::time_for_a_name);

// For the callee.
bootstrap::Address any_address();
wire::Letter accept_any(const wire::Greeting& call);

/// Puts questions to agents, each on a connection of its own.
class Inquiries {
 public:
  using Handler = std::function<void(const std::optional<Answer>&)>;

  /// The arguments must outlive this object.
  Inquiries(bootstrap::RpcLoop& rpc, const Poller& poller) : rpc_(rpc), poller_(poller) {}

  void ask(const Voter& agent, const Question& question, Handler handler);
  /// Runs the handlers of those that have ended.
  void work();
  [[nodiscard]] bool awaits_a_name() const;
  [[nodiscard]] bool is_idle() const { return open_.empty(); }

 private:
  struct Inquiry {
    Voter agent;
    std::string question;
    Handler handler;
    Clock::duration time_to_connect{};
    bool is_dialled = false;
    bool has_failed = false;
    std::optional<Carrier> carrier{};
    Clock::time_point dialled_at{};
  };

  void dial(const std::shared_ptr<Inquiry>& inquiry);
  bool has_ended(const std::shared_ptr<Inquiry>& inquiry);

  bootstrap::RpcLoop& rpc_;
  const Poller& poller_;
  std::list<std::shared_ptr<Inquiry>> open_;
  std::shared_ptr<std::set<std::string>> failed_at_ = std::make_shared<std::set<std::string>>();
};

/// Some of those `hosts`, and others for each `attempt`.
std::vector<std::string> hosts_of_attempt(const std::vector<std::string>& hosts, unsigned attempt);
/// Asks their agents for the job's supervisor, within a second or so of learning their addresses.
/// An orphan's answer counts only if there is no other.
std::optional<Answer> find_office(const wire::Secret& key, const std::vector<std::string>& hosts,
                                  std::uint16_t port, unsigned attempt = 0);

}  // namespace landfall::launch
