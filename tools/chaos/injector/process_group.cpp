#include "chaos/injector/process_group.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <csignal>

#include "chaos/record/history.hpp"
#include "chaos/record/log.hpp"

namespace landfall::chaos {

ProcessGroup::ProcessGroup(Rank ranks, const Load& load, std::filesystem::path folder)
    : load_(load),
      folder_(std::move(folder)),
      job_({.ranks = 2 * ranks, .output = launch::Output::inherited, .own_networks = true}),
      members_(ranks),
      running_(job_.size()) {
  for (Rank rank = 0; rank < ranks; ++rank) {
    members_[rank].host = rank;
    start(rank, Place::same_address);
  }
}

void ProcessGroup::start(Rank rank, Place place) {
  Member& member = members_[rank];
  if (place == Place::other_port) ++member.port;
  // The new process could not see that death for itself, and would wait for a majority.
  if (place == Place::other_host && has_ended(member.host)) job_.retire({rank});
  if (place == Place::other_host) member.host = (member.host + members_.size()) % job_.size();
  reap(member.host, second);
  running_[member.host] = {rank, member.incarnations};
  const IncarnationFiles files(folder_, rank, member.incarnations++);
  job_.start(member.host,
             {"/bin/sh", "-c", R"(exec "$@" >"$0" 2>&1)", files.output, launch::this_program(),
              "chaos", "rank", "--records", folder_, fmt::format("--seed={}", load_.seed),
              fmt::format("--until={:.3f}", in_seconds(load_.until_us)),
              fmt::format("--messages={}", load_.messages_per_second),
              fmt::format("--bytes={}", load_.bytes_per_second),
              fmt::format("--largest={}", load_.largest_bytes)},
             {{"LANDFALL_RANK", std::to_string(rank)},
              {"LANDFALL_SIZE", std::to_string(members_.size())},
              {"LANDFALL_RESTARTED", member.incarnations > 1 ? "1" : "0"},
              {"LANDFALL_PORTS", fmt::format("{0}-{0}", member.port)}});
}

bool ProcessGroup::has_ended(Host host) { return !running_[host] || job_.wait(host).has_value(); }

bool ProcessGroup::has_reached(Rank rank, Happening step) const {
  const auto notes =
      read_log<Note>(IncarnationFiles(folder_, rank, members_[rank].incarnations - 1).notes);
  return std::ranges::count(notes, step, &Note::kind) > 0;
}

std::vector<ProcessGroup::Host> ProcessGroup::hosts_of(RankSet ranks) const {
  std::vector<Host> hosts;
  for (Host host = 0; host < job_.size(); ++host) {
    if (has(ranks, host % members_.size())) hosts.push_back(host);
  }
  return hosts;
}

void ProcessGroup::reset_connections(Rank rank, RankSet others) {
  std::vector<std::string> filters;
  for (const Host host : hosts_of(others)) filters.push_back("dst " + job_.address(host));
  launch::run_command(
      job_.on_rank(host_of(rank), {"ss", "--kill", "--tcp", "state", "established",
                                   fmt::format("( {} )", fmt::join(filters, " or "))}));
}

PacketFilter ProcessGroup::packet_filter(Rank rank, RankSet others) const {
  std::vector<std::string> addresses;
  for (const Host host : hosts_of(others)) addresses.push_back(job_.address(host));
  return {[this, host = host_of(rank)](const launch::Command& command) {
            return job_.on_rank(host, command);
          },
          std::move(addresses)};
}

std::future<std::string> ProcessGroup::flip_bits(Rank rank, Micros duration_us,
                                                 std::uint64_t seed) {
  const Host host = host_of(rank);
  const launch::Command command =
      job_.on_rank(host, {launch::this_program(), "chaos", "flip-bits", job_.interface(),
                          job_.address(host), std::to_string(duration_us), std::to_string(seed)});
  return std::async(std::launch::async, [command] { return launch::run_command(command); });
}

void ProcessGroup::reap(Host host, Micros timeout_us) {
  const std::optional<Process> process = std::exchange(running_[host], std::nullopt);
  if (!process) return;
  const auto exit =
      job_.wait(host, std::chrono::milliseconds(std::max<Micros>(timeout_us / millisecond, 0)));
  if (exit && (exit->ok() || exit->signal == SIGKILL)) return;
  abnormal_exits_.push_back(fmt::format("process {}.{} {}; see its log", process->rank,
                                        process->incarnation,
                                        exit ? exit->describe() : "did not end"));
}

std::vector<std::string> ProcessGroup::wait_for_all(Micros deadline_us) {
  for (Host host = 0; host < job_.size(); ++host) reap(host, deadline_us - now_us());
  return abnormal_exits_;
}

}  // namespace landfall::chaos
