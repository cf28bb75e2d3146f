#include "chaos/record/fault.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <nlohmann/json.hpp>
#include <stdexcept>

namespace landfall::chaos {
namespace {

constexpr std::array<std::string_view, 11> kind_names{"kill",  "stop",     "leave",    "cut",
                                                      "mute",  "reset",    "corrupt",  "reject",
                                                      "sever", "firewall", "dead_link"};

RankSet parse_ranks(const nlohmann::json& list) {
  RankSet set = 0;
  for (const auto rank : list.get<std::vector<std::int64_t>>()) {
    if (rank < 0 || rank >= most_ranks) {
      throw std::runtime_error(fmt::format("rank {} is not from 0 to {}", rank, most_ranks - 1));
    }
    set |= only(static_cast<Rank>(rank));
  }
  return set;
}

Micros parse_time(const nlohmann::json& seconds) {
  return std::llround(seconds.get<double>() * second);
}

Fault parse_fault(const nlohmann::json& entry) {
  const auto name = entry.at("kind").get<std::string>();
  const auto* known = std::ranges::find(kind_names, name);
  if (known == kind_names.end()) {
    throw std::runtime_error(
        fmt::format("kind '{}' is none of {}", name, fmt::join(kind_names, ", ")));
  }
  Fault fault{.kind = static_cast<Fault::Kind>(known - kind_names.begin()),
              .ranks = parse_ranks(entry.at("ranks")),
              .start_us = parse_time(entry.at("start")),
              .end_us = parse_time(entry.value("end", entry.at("start"))),
              .detail = entry.contains("detail") && entry.at("detail").is_string()
                            ? entry.at("detail").get<std::string>()
                            : "",
              .ramp_us = parse_time(entry.value("ramp", 0.0))};
  fault.others = entry.contains("others") ? parse_ranks(entry.at("others")) : ~fault.ranks;
  if (fault.end_us < fault.start_us) throw std::runtime_error("it ends before it starts");
  if (fault.ramp_us < 0) throw std::runtime_error("its ramp is negative");
  return fault;
}

}  // namespace

std::vector<Rank> ranks_in(RankSet set) {
  std::vector<Rank> ranks;
  for (; set != 0; set &= set - 1) ranks.push_back(std::countr_zero(set));
  return ranks;
}

std::string name_of(Fault::Kind kind) {
  return std::string(kind_names.at(static_cast<std::size_t>(kind)));
}

std::vector<Fault> read_faults(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file) {
    throw std::runtime_error(
        fmt::format("cannot read {}; if there were no faults, it holds []", path.string()));
  }
  std::vector<Fault> faults;
  try {
    for (const auto& entry : nlohmann::json::parse(file).get<nlohmann::json::array_t>()) {
      faults.push_back(parse_fault(entry));
    }
  } catch (const std::exception& error) {
    throw std::runtime_error(
        fmt::format("{}, after {} good entries: {}", path.string(), faults.size(), error.what()));
  }
  return faults;
}

void write_faults(const std::filesystem::path& path, const std::vector<Fault>& faults) {
  std::vector<std::string> lines;
  for (const Fault& fault : faults) {
    nlohmann::ordered_json entry{{"kind", name_of(fault.kind)},
                                 {"ranks", ranks_in(fault.ranks)},
                                 {"start", in_seconds(fault.start_us)},
                                 {"end", in_seconds(fault.end_us)}};
    if (fault.others != ~fault.ranks) entry["others"] = ranks_in(fault.others);
    if (fault.ramp_us != 0) entry["ramp"] = in_seconds(fault.ramp_us);
    if (!fault.detail.empty()) entry["detail"] = fault.detail;
    lines.push_back(entry.dump());
  }
  std::ofstream file(path);
  file << fmt::format("[{}]\n", fmt::join(lines, ",\n "));
  file.close();
  if (!file) throw std::runtime_error("cannot write " + path.string());
}

}  // namespace landfall::chaos
