#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "landfall/types.hpp"

namespace landfall::wire {

/// Where an IPv4 address starts, when mapped into an IPv6 one.
inline constexpr unsigned ipv4_offset = 12;

struct Endpoint {
  std::array<std::uint8_t, 16> address{};  ///< IPv6, or IPv4 mapped into it (::ffff:a.b.c.d).
  std::uint16_t port = 0;

  [[nodiscard]] bool is_ipv4() const;
  bool operator==(const Endpoint&) const = default;
};

/// "192.0.2.1:7000" or "[2001:db8::1]:7000".
std::string to_string(const Endpoint& endpoint);

/// One of a host's equal network interfaces. All zeros stands for none.
struct Card {
  std::array<std::uint8_t, 4> address{};  ///< IPv4.
  std::uint8_t prefix_bits = 0;
  std::uint8_t unused = 0;

  [[nodiscard]] bool is_in_subnet_of(const Card& other) const;
  bool operator==(const Card&) const = default;
};
using Cards = std::array<Card, 4>;

/// Drawn at random when a job's ranks gather. All zeros in a process that has no roster yet.
using Run = std::array<std::uint8_t, 6>;

/// One process that holds, or held, a rank.
///
/// With a `life` of 0 it is a *vacancy*: the job's log has ended every process of the rank up to
/// this generation.
struct Member {
  std::uint64_t life = 0;        ///< Random, and new in each process.
  std::uint32_t generation = 0;  ///< Orders the processes of one rank. The log assigns it.
  Rank rank = 0;
  Endpoint endpoint{};
  Run run{};  ///< Tells apart the runs that share hosts, secret and id.
  /// If it listens on several. They count only if one of them has the address of `endpoint`.
  Cards cards{};

  [[nodiscard]] bool is_vacancy() const { return life == 0; }
  /// Whether the rank is no longer held by the process that founded the job.
  [[nodiscard]] bool is_changed() const { return generation > 0 || is_vacancy(); }
  /// Whether this is a later state of the same rank than `other`.
  [[nodiscard]] bool supersedes(const Member& other) const {
    return std::pair(generation, is_vacancy()) > std::pair(other.generation, other.is_vacancy());
  }
};

/// Where `caller` can dial `member` besides its endpoint: in the other subnets that they share.
/// With no caller, in all of its subnets.
std::vector<Endpoint> other_endpoints(const Member& member, const std::optional<Member>& caller);
/// The member's endpoint, and then those.
std::vector<Endpoint> endpoints_of(const Member& member, const std::optional<Member>& caller);

/// What is left when this process is retired.
inline Member vacancy_after(Member member) {
  member.life = 0;
  return member;
}

/// The vacancy that a changed member implies: itself, or the one that a replacement has filled.
inline Member vacancy_behind(Member member) {
  if (!member.is_vacancy()) --member.generation;
  return vacancy_after(member);
}

}  // namespace landfall::wire
