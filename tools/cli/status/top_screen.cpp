#include "cli/status/top_screen.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <tuple>

#include "cli/status/text.hpp"

namespace landfall::cli::status {
namespace {

constexpr std::size_t most_sentences = 3;

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * share); }
std::string rate_text(double bytes_per_second) { return size_text(bytes_per_second) + "/s"; }

template <typename T>
std::span<const T> first_of(const std::vector<T>& items, std::size_t most) {
  return {items.data(), std::min(items.size(), most)};
}

std::vector<LinkLoad> busiest_links(const JobLoad& job, std::size_t rows) {
  std::vector<LinkLoad> links(std::min(rows, job.links.size()));
  const auto load = [](const LinkLoad& link) {
    return std::pair(link.congested, link.bytes_per_second);
  };
  std::ranges::partial_sort_copy(job.links, links, std::greater{}, load, load);
  return links;
}

double messages_per_second(const JobLoad& job) {
  double ends = 0;
  for (const RankLoad& rank : job.ranks) ends += rank.messages_per_second;
  return ends / 2;
}

std::string explain(const SlowRank& rank, const char* finding) {
  if (rank.sign == nullptr) {
    return fmt::format(
        "Rank {} is slow: its tasks take {:.1f} times as long as on a typical rank.\n",
        rank.load.rank, rank.load.work.hosts_pace() / rank.typical);
  }
  const char* sign = "it waits for others";
  if (rank.sign == &RankLoad::busy) sign = "it has no free worker";
  if (rank.sign == &RankLoad::awake) sign = "its workers are awake";
  if (rank.sign == &RankLoad::active) sign = "it has a worker awake";
  return fmt::format("Rank {} {}: {} {} of the time, against {} for {}.\n", rank.load.rank, finding,
                     sign, percent(rank.load.*rank.sign), percent(rank.typical),
                     rank.is_against_waiters ? "ranks that wait for it" : "a typical rank");
}

std::string verdict(const JobLoad& job, const Slowness& slow) {
  std::string text;
  RankSet silent(job.size);
  for (const Rank rank : job.silent_ranks) silent.set(rank);
  if (silent.any()) text += fmt::format("Ended or not answering: {}.\n", name_ranks(silent));
  for (const SlowRank& rank : first_of(slow.ranks, most_sentences))
    text += explain(rank, "is slow or has more work");
  if (slow.ranks.size() > most_sentences)
    text += fmt::format("In all, {} ranks hold others up.\n", slow.ranks.size());
  for (const SlowRank& rank : first_of(slow.busy_ranks, most_sentences)) {
    text += explain(rank, rank.has_more_tasks ? "keeps pace, but has more work"
                                              : "keeps pace, but spends time outside its tasks");
  }
  for (const LinkLoad& link : first_of(slow.links, most_sentences)) {
    text += fmt::format(
        "The link between ranks {} and {} is slow: queued {} of the time at {}, round trip {:.1f} "
        "ms.\n",
        link.from, link.to, percent(link.congested), rate_text(link.bytes_per_second),
        link.round_trip_s * 1e3);
  }
  if (slow.links.size() > most_sentences)
    text += fmt::format("In all, {} links are slow.\n", slow.links.size());
  for (const Detour& detour : first_of(job.detours, most_sentences)) {
    text += fmt::format("The link from rank {} to {} is dead: its traffic goes through rank {}.\n",
                        detour.from, detour.to, detour.relay);
  }
  if (job.detours.size() > most_sentences)
    text += fmt::format("In all, there are {} detours.\n", job.detours.size());
  if (job.is_too_short) text += "Too few steps have been seen, so ranks cannot be judged yet.\n";
  if (messages_per_second(job) == 0)
    text += "No message has completed. `landfall status` shows what each rank waits for.\n";
  return text.empty() ? "No rank or link is slower than the others.\n" : text;
}

std::string rank_table(const JobLoad& job, const Slowness& slow, std::size_t most_rows) {
  const std::vector<Port> out = ports_of(job, &LinkLoad::from);
  const std::vector<Port> in = ports_of(job, &LinkLoad::to);
  RankSet is_slow(job.size);
  for (const SlowRank& rank : slow.ranks) is_slow.set(rank.load.rank);
  std::vector<RankLoad> ranks = job.ranks;
  std::ranges::stable_sort(ranks, std::greater{}, [&](const RankLoad& load) {
    return std::pair(is_slow.test(load.rank), std::max(load.busy, load.awake) - load.waiting);
  });
  std::vector<Row> rows{{"RANK", "WAITING", "BUSY", "AWAKE", "PENDING", "OUT", "IN", "AWAITED BY"}};
  for (const RankLoad& load : first_of(ranks, most_rows)) {
    RankSet waiters(job.size);
    for (const LinkLoad* link : in[load.rank].links) waiters[link->from] = link->awaited >= 0.1;
    rows.push_back({fmt::to_string(load.rank), percent(load.waiting), percent(load.busy),
                    percent(load.awake), fmt::to_string(load.pending_operations),
                    rate_text(out[load.rank].bytes_per_second),
                    rate_text(in[load.rank].bytes_per_second), list_ranks(waiters, 4)});
  }
  return tabulate(rows);
}

std::string link_table(const JobLoad& job, std::size_t most_rows) {
  std::vector<Row> rows{{"LINK", "QUEUED", "RATE", "ROUND TRIP", "RETRANSMITTED"}};
  for (const LinkLoad& link : busiest_links(job, most_rows)) {
    rows.push_back({fmt::format("{} > {}", link.from, link.to), percent(link.congested),
                    rate_text(link.bytes_per_second),
                    fmt::format("{:.2f} ms", link.round_trip_s * 1e3),
                    fmt::format("{:.2f}%", 100 * link.retransmitted)});
  }
  return tabulate(rows);
}

Json describe(const RankLoad& load) {
  return {{"rank", load.rank},
          {"waiting", load.waiting},
          {"busy", load.busy},
          {"awake", load.awake},
          {"messages_per_second", load.messages_per_second},
          {"pending_operations", load.pending_operations}};
}

Json describe(const SlowRank& rank) {
  Json entry = describe(rank.load);
  entry["slowdown"] =
      rank.sign == nullptr ? Json(rank.load.work.hosts_pace() / rank.typical) : Json();
  return entry;
}

Json describe(const LinkLoad& link) {
  return {{"from", link.from},
          {"to", link.to},
          {"queued", link.congested},
          {"bytes_per_second", link.bytes_per_second},
          {"round_trip_seconds", link.round_trip_s},
          {"retransmitted", link.retransmitted}};
}

Json describe(const Detour& detour) {
  return {{"from", detour.from}, {"to", detour.to}, {"relay", detour.relay}};
}

Json list_of(const auto& items) {
  Json list = Json::array();
  for (const auto& item : items) list.push_back(describe(item));
  return list;
}

}  // namespace

std::string draw_top(const JobLoad& job, const Slowness& slow, std::size_t rows) {
  double bytes_per_second = 0;
  for (const LinkLoad& link : job.links) bytes_per_second += link.bytes_per_second;
  return fmt::format("{} of {} ranks, over the last {:.1f} s: {:.0f} messages/s, {}\n{}\n{}\n{}",
                     job.ranks.size(), job.size, job.seconds, messages_per_second(job),
                     rate_text(bytes_per_second), verdict(job, slow), rank_table(job, slow, rows),
                     link_table(job, rows));
}

Json top_as_json(const JobLoad& job, const Slowness& slow, std::size_t rows) {
  return {{"ranks", job.size},
          {"seconds", job.seconds},
          {"summary", verdict(job, slow)},
          {"silent_ranks", job.silent_ranks},
          {"slow_ranks", list_of(slow.ranks)},
          {"busy_ranks", list_of(slow.busy_ranks)},
          {"slow_links", list_of(slow.links)},
          {"detours", list_of(job.detours)},
          {"busy_links", list_of(busiest_links(job, rows))},
          {"reports", list_of(job.ranks)}};
}

}  // namespace landfall::cli::status
