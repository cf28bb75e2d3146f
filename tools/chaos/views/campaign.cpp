#include "chaos/views/campaign.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "chaos/random.hpp"
#include "chaos/record/fault.hpp"
#include "chaos/record/log.hpp"
#include "chaos/report/report.hpp"
#include "chaos/views/checker.hpp"
#include "chaos/workload/sampling.hpp"
#include "launch/commands/local_job.hpp"

namespace landfall::chaos {
namespace {

using Kind = ViewNote::Kind;

constexpr Micros time_after_a_crash_us = 2 * second;
constexpr Micros time_after_a_loss_us = 12 * second;
constexpr Micros time_for_a_detour_us = 3 * second;
constexpr Micros trend_rows = 12;
/// Once all faults are over. It only turns a hang into a violation.
constexpr Micros time_to_heal_us = 40 * second;

/// Harms under half of the ranks at a time, and perhaps the keeper. Then it restarts those that
/// have ended, and waits until all work in one view again.
class Campaign {
 public:
  Campaign(const ViewCampaign& plan, std::filesystem::path folder)
      : plan_(plan),
        folder_(std::move(folder)),
        all_(everyone(plan.ranks)),
        job_({.ranks = plan.ranks, .output = launch::Output::inherited, .own_networks = true}),
        starts_(plan.ranks) {
    start_keeper();
    for (const Rank rank : ranks_in(all_)) start(rank);
  }

  nlohmann::ordered_json run() {
    while (heal()) {
      if (plan_.is_soak) extend_trend();
      if (now_us() >= plan_.until_us && !faults_.empty()) break;
      pause_for(random_.spread(millisecond, second));
      strike();
    }
    std::ofstream(folder_ / "end").close();
    for (const Rank rank : ranks_in(all_)) {
      const auto exit = job_.wait(rank, std::chrono::seconds(verdict_.violations() == 0 ? 20 : 0));
      if (verdict_.violations() == 0 && !(exit && exit->ok()))
        blame("clean_exit",
              fmt::format("rank {} {}", rank, exit ? exit->describe() : "did not end"));
    }
    return report();
  }

 private:
  [[nodiscard]] static std::string name_of(Rank rank, unsigned life) {
    return fmt::format("{}.{}", rank, life);
  }
  [[nodiscard]] std::vector<ViewNote> notes_of(Rank rank, unsigned life) const {
    return read_log<ViewNote>(folder_ / (name_of(rank, life) + ".views"));
  }
  static void pause_for(Micros us) { std::this_thread::sleep_for(std::chrono::microseconds(us)); }
  void blame(const char* rule, const std::string& what) {
    verdict_.breaches[rule].add(now_us(), fmt::format("after {}: {}", fault_, what));
  }

  void start_keeper() {
    keeper_.emplace(launch::ProcessSpec{
        .command = job_.on_switch({launch::this_program(), "keeper", job_.job_dir()}),
        .environment = {{"LANDFALL_INTERFACE", job_.interface()}},
        .output = folder_ / "keeper.log",
        .errors = folder_ / "keeper.log",
        .registry = job_.registry()});
  }

  void start(Rank rank) {
    const std::string files = folder_ / name_of(rank, starts_[rank]++);
    job_.start(rank, {"/bin/sh", "-c", R"(exec "$@" >"$0" 2>&1)", files + ".log",
                      launch::this_program(), "chaos", "view-member", files + ".views"});
  }

  /// When the last of `ranks` finished a round in a view that began after `since_us`, if all have,
  /// and are still in that view.
  [[nodiscard]] std::optional<Micros> resumed_at(RankSet ranks, Micros since_us) const {
    Micros last_us = 0;
    std::optional<std::uint64_t> view;
    for (const Rank rank : ranks_in(ranks)) {
      std::vector<ViewNote> notes = notes_of(rank, starts_[rank] - 1);
      std::erase_if(notes, [](const ViewNote& note) { return note.kind > Kind::worked; });
      if (notes.empty() || notes.back().kind != Kind::worked || notes.back().at_us < since_us)
        return std::nullopt;
      if (view.value_or(notes.back().view) != notes.back().view) return std::nullopt;
      view = notes.back().view;
      last_us = std::max(last_us, notes.back().at_us);
    }
    return last_us;
  }

  void expect_to_resume(RankSet survivors, Micros began_us, Micros limit_us, const char* figure) {
    std::optional<Micros> at_us;
    while (!(at_us = resumed_at(survivors, began_us)) && now_us() < began_us + limit_us + second)
      pause_for(20 * millisecond);
    const Micros took_us = at_us.value_or(now_us()) - began_us;
    slowest_[figure] = std::max(slowest_[figure], in_seconds(took_us));
    if (took_us > limit_us)
      blame("resumes_in_time", fmt::format("no work for {:.1f} s", in_seconds(took_us)));
  }

  /// Each row is taken while all ranks work in one view, so that the rows can be compared.
  void extend_trend() {
    const Micros elapsed_us = now_us() - began_us_;
    if (elapsed_us * trend_rows < std::ssize(trend_) * (plan_.until_us - began_us_)) return;
    const auto figures_of = [](pid_t process) {
      const Footprint footprint = footprint_of(process);
      return nlohmann::ordered_json{{"memory_kib", footprint.memory_bytes / 1024},
                                    {"descriptors", footprint.descriptors},
                                    {"threads", footprint.threads}};
    };
    trend_.push_back(
        {{"seconds", elapsed_us / second},
         {"commits", std::ranges::count(notes_of(0, 0), Kind::committed, &ViewNote::kind)},
         {"rank_0", figures_of(job_.pid(0))},
         {"keeper", figures_of(keeper_->pid())}});
  }

  void note_fault(std::string fault) {
    fault_ = std::move(fault);
    std::ofstream(folder_ / "faults.log", std::ios::app)
        << fmt::format("{:.3f} {}\n", in_seconds(now_us()), fault_);
  }

  /// The link stays dead when this returns.
  void kill_link() {
    const auto from = static_cast<Rank>(link_random_.below(job_.size()));
    const auto to =
        static_cast<Rank>((from + 1 + link_random_.below(job_.size() - 1)) % job_.size());
    const bool is_both_ways = link_random_.one_in(2);
    note_fault(fmt::format("dead_link of {} {} {}", from, is_both_ways ? "and" : "to", to));
    ++faults_["dead_link"];
    const std::uint64_t view = notes_of(from, starts_[from] - 1).back().view;
    job_.cut({from}, {to});
    if (is_both_ways) job_.cut({to}, {from});
    pause_for(link_random_.between(second, 12 * second));
    if (notes_of(from, starts_[from] - 1).back().view != view || !resumed_at(all_, 0))
      blame("takes_a_detour", fmt::format("view {} has ended", view));
  }

  void strike() {
    const auto most = static_cast<std::int64_t>(job_.size() - 1) / 2;
    const Rank spared = plan_.is_soak ? 1 : 0;
    victims_ = 0;
    for (auto left = random_.spread(1, most); left > 0; --left)
      victims_ |= only(spared + random_.below(job_.size() - spared));
    const std::vector<Rank> victims = ranks_in(victims_);
    const auto kind = random_.pick<std::string>({"crash", "lost_host", "stop", "cut", "mute"});
    const auto keeper = random_.pick<std::string>(
        {"", "", "", "", "keeper_stop", plan_.is_soak ? "" : "keeper_restart"});
    if (plan_.kills_links) kill_link();
    // With fewer survivors, none might be left to relay.
    const bool keeps_link_dead =
        plan_.kills_links && job_.size() - victims.size() >= 3 && link_random_.one_in(2);
    if (!keeps_link_dead) job_.heal();
    // A link that has only just healed is still gone round, perhaps through a victim.
    const Micros extra_us = plan_.kills_links ? time_for_a_detour_us : 0;
    note_fault(fmt::format("{} of {} {}{}", kind, fmt::join(victims, ","), keeper,
                           keeps_link_dead ? " while that link is dead" : ""));
    ++faults_[kind];
    if (!keeper.empty()) ++faults_[keeper];

    if (keeper == "keeper_stop") keeper_->signal(SIGSTOP);
    if (keeper == "keeper_restart") start_keeper();
    const Micros began_us = now_us();
    harm(kind, victims);
    if (keeper.empty() && kind == "crash") {
      expect_to_resume(all_ & ~victims_, began_us, time_after_a_crash_us + extra_us,
                       "after_a_crash_seconds");
    } else if (keeper.empty() && kind == "lost_host") {
      expect_to_resume(all_ & ~victims_, began_us, time_after_a_loss_us + extra_us,
                       "after_a_lost_host_seconds");
    } else {
      // Most end about when the ranks give their verdicts, and the keeper its own.
      pause_for(random_.between(random_.one_in(4) ? 0 : 7 * second, 11 * second));
    }
    job_.heal();
    for (const Rank rank : victims) job_.signal(rank, kind == "lost_host" ? SIGKILL : SIGCONT);
    keeper_->signal(SIGCONT);
  }

  void harm(const std::string& kind, const std::vector<Rank>& victims) {
    const std::vector<Rank> others = ranks_in(all_ & ~victims_);
    if (kind == "cut" || kind == "mute" || kind == "lost_host") job_.cut(victims, others);
    if (kind == "cut" || kind == "lost_host") job_.cut(others, victims);
    for (const Rank rank : victims) {
      // The keeper would see a crash at once, so a lost host's process is killed only afterwards.
      if (kind == "stop" || kind == "lost_host") job_.signal(rank, SIGSTOP);
      if (kind == "crash") job_.signal(rank, SIGKILL);
    }
    if (kind == "crash") job_.retire(victims);
  }

  /// In its present view, if all ranks are members.
  [[nodiscard]] bool has_committed() const {
    return notes_of(0, starts_[0] - 1).back().kind == Kind::committed;
  }

  /// False if the job does not come back whole.
  bool heal() {
    const Micros deadline_us = now_us() + time_to_heal_us;
    // A view may be about to end for a fault that is over, so work must go on in it for a while.
    for (Micros whole_since_us = now_us(); now_us() < deadline_us; pause_for(20 * millisecond)) {
      for (const Rank rank : ranks_in(all_)) {
        const std::optional<launch::Exit> exit = job_.wait(rank);
        if (!exit) continue;
        if (exit->signal != 0 && exit->signal != SIGKILL) {
          blame("no_crash", fmt::format("rank {} {}", rank, exit->describe()));
        } else if (!has(victims_, rank)) {
          blame("retires_the_fewest", fmt::format("rank {} {}", rank, exit->describe()));
        }
        start(rank);
      }
      if (!resumed_at(all_, 0)) whole_since_us = now_us();
      if (now_us() - whole_since_us > 2 * second && has_committed()) return true;
    }
    blame("views_go_on", "the ranks have not all come back to one view, and committed in it");
    return false;
  }

  nlohmann::ordered_json report() {
    std::vector<ViewRecord> records;
    std::uint64_t views = 0;
    std::uint64_t commits = 0;
    for (const Rank rank : ranks_in(all_)) {
      for (unsigned life = 0; life < starts_[rank]; ++life) {
        records.push_back({name_of(rank, life), rank, notes_of(rank, life)});
        for (const ViewNote& note : records.back().notes) {
          views = std::max(views, note.view);
          commits += note.kind == Kind::committed ? 1 : 0;
        }
      }
    }
    judge_views(records, verdict_);
    nlohmann::ordered_json report{{"ranks", job_.size()},
                                  {"processes", records.size()},
                                  {"views", views},
                                  {"commits", commits},
                                  {"faults", faults_},
                                  {"slowest_resumption", slowest_},
                                  {"violations", verdict_.violations()},
                                  {"broken_rules", broken_rules(verdict_)}};
    if (plan_.is_soak) report["trend"] = trend_;
    return report;
  }

  ViewCampaign plan_;
  Micros began_us_ = now_us();
  std::filesystem::path folder_;
  Random random_ = Random(plan_.seed).fork(0);
  Random link_random_ = Random(plan_.seed).fork(1);
  RankSet all_;
  launch::LocalJob job_;
  std::optional<launch::Process> keeper_;
  std::vector<unsigned> starts_;
  RankSet victims_ = 0;
  std::string fault_ = "the start";
  std::map<std::string, unsigned> faults_;
  std::map<std::string, double> slowest_;
  std::vector<nlohmann::ordered_json> trend_;
  Verdict verdict_;
};

}  // namespace

nlohmann::ordered_json run_view_campaign(const ViewCampaign& plan,
                                         const std::filesystem::path& folder) {
  return Campaign(plan, folder).run();
}

}  // namespace landfall::chaos
