#pragma once

#include <set>
#include <tuple>

#include "landfall/hosts.hpp"
#include "launch/council.hpp"
#include "launch/folder_copies.hpp"
#include "launch/ranks.hpp"

namespace landfall::launch {

/// Room for one rank under an agent.
struct Berth {
  HostSlot slot;
  Place place = 0;

  static auto fields(auto& m) {
    return std::tie(m.slot.host, m.slot.port, m.slot.login, m.slot.rack, m.place);
  }
};

/// The ranks of a job as children of its agents. It prints their output.
class RemoteRanks final : public Ranks {
 public:
  /// `berths` has one for each rank.
  RemoteRanks(Agents::Plan plan, const std::vector<Berth>& berths, std::vector<Berth> spares);
  ~RemoteRanks() override {
    agents_.stop();
    for (Printer& printer : printers_) printer.drain();
  }

  [[nodiscard]] Agents& agents() { return agents_; }
  void say(const std::string& message) { printers_[1].say(message); }
  /// As `Agents::conclude`.
  int conclude(int status);
  /// Where each rank is now.
  [[nodiscard]] std::vector<HostSlot> slots() const;

  // For a lasting job.

  /// Goes on from where the ledger's last supervisor stood. The agents must not be served yet.
  Council& take_over(Ledger ledger);
  void name_keeper(const std::string& address);
  /// As `Council::save`, with all that this object knows.
  bool save(Notebook notebook);
  /// For commands.
  std::function<void(Carrier&, const Message&)> on_request = [](Carrier&, const Message&) {};

  /// For the keeper, which asks until it is true: whether what the ranks had printed when it first
  /// asked has come here. After a final commit, nothing could make a result again.
  bool may_finish(const membership::Job& stage);

  [[nodiscard]] Rank size() const override { return static_cast<Rank>(ranks_.size()); }
  void restart(Rank rank) override;
  void resume(unsigned count) override { resumes_ = count; }
  std::optional<Ending> ending_of(Rank rank) override;
  std::optional<std::chrono::milliseconds> stop_of(Rank rank) override;
  void kill(Rank rank) override;
  void pass_on(int signal_number, bool ends_the_job) override;
  [[nodiscard]] bool are_remote() const override { return true; }
  bool is_silent(Rank rank) override;
  bool is_host_well(const Ending& ending) override;
  bool can_restart(Rank rank) override;
  std::optional<std::string> move(Rank rank, bool is_host_lost) override;

 private:
  struct State {
    Berth berth;
    std::uint32_t process = 0;  ///< Counts them.
    std::optional<Ending> ending{};
    std::optional<std::chrono::milliseconds> stop{};
    std::uint32_t resumes = 0;
    bool is_killed = false;

    static auto fields(auto& m) {
      return std::tie(m.berth, m.process, m.ending, m.resumes, m.is_killed);
    }
  };

  struct Host {
    std::string name{};
    std::string label{};  ///< Of its first rank, for what ssh has to say.
    std::set<Rank> running{};
    /// By rank, process and stream.
    std::map<std::tuple<Rank, std::uint32_t, std::uint32_t>, Lines> lines{};
    bool is_leaving = false;
    bool has_resigned = false;
    Clock::time_point left_at{};
    std::optional<std::uint64_t> heard_at_kill{};
  };

  struct Flush {
    std::uint64_t number = 0;
    std::set<Rank> awaited{};
  };

  void recall(const Notebook& kept);
  std::vector<Council::Stake> remember(Notebook& notebook) const;
  void begin_link(Place place);
  void send_start(Rank rank, bool may_reboot);
  void take(Place place, const Message& message);
  void take_end(Place place, const Message& message);
  /// With the mutex, once no one host's loss can take what has been printed.
  void after_copying(std::function<void()> then);
  void drain_printers();
  void hand_over();
  void print(Place place, const Message& output);
  void lose(Place place, const Exit& exit, const std::string& cause);
  void end(const Ending& ending);
  /// No final commit waits for the rank's output any longer.
  void excuse(Rank rank);

  std::vector<State> ranks_;
  std::vector<Berth> spares_;
  std::vector<Host> hosts_;
  std::string moves_;
  std::string keeper_;
  std::atomic<bool> is_handing_over_ = false;
  unsigned resumes_ = 0;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Flush> flushes_;  ///< By stage and view.
  Agents agents_;
  std::optional<Council> council_;
  std::optional<FolderCopies> copies_;
  /// Each stream has its own, so that errors appear while nobody reads the output.
  std::array<Printer, 2> printers_{Printer(stdout), Printer(stderr)};
};

}  // namespace landfall::launch
