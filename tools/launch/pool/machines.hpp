#pragma once

#include <set>

#include "bootstrap/directory/resolver.hpp"
#include "launch/pool/remote_ranks.hpp"

namespace landfall::launch {

/// Tells which of a job's hosts are one machine under several names. An agent says which machine it
/// is on. A host without one is known only by its addresses. Addresses of the loopback are how one
/// machine plays many, so each of those is a machine of its own.
class Machines {
 public:
  /// `ranks` must outlive this object.
  explicit Machines(RemoteRanks& ranks) : ranks_(ranks) {}

  /// Those hosts, and all whose agents are on the same machines.
  std::vector<std::string> all_names_of(const std::vector<std::string>& hosts);
  /// Also those that share an address with one that has no agent. It asks the name server, and
  /// gives what it has so far. `is_whole` says whether that is all.
  std::vector<std::string> look_up_names_of(const std::vector<std::string>& hosts, bool& is_whole);
  /// Whether this process runs there.
  bool is_here(const std::string& host);

 private:
  std::set<bootstrap::Address> addresses_of(const std::string& host);

  RemoteRanks& ranks_;
  bootstrap::Resolver resolver_;
};

}  // namespace landfall::launch
