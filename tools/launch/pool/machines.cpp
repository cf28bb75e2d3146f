#include "launch/pool/machines.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "bootstrap/rpc/interfaces.hpp"
#include "launch/link/machine.hpp"
#include "launch/process/system.hpp"

namespace landfall::launch {
namespace {

bool plays_a_machine(const std::string& host) {
  const auto address = bootstrap::literal_address(host);
  return address && bootstrap::is_loopback(*address);
}

}  // namespace

std::set<bootstrap::Address> Machines::addresses_of(const std::string& host) {
  std::set<bootstrap::Address> addresses;
  for (const wire::Endpoint& at : resolver_.look_up(host).endpoints) {
    if (!bootstrap::is_loopback(at.address)) addresses.insert(at.address);
  }
  return addresses;
}

std::vector<std::string> Machines::all_names_of(const std::vector<std::string>& hosts) {
  std::map<std::string, std::uint64_t> machines = ranks_.machines();
  std::set<std::uint64_t> wanted;
  for (const std::string& host : hosts) {
    if (machines[host] != 0 && !plays_a_machine(host)) wanted.insert(machines[host]);
  }
  std::set<std::string> names(hosts.begin(), hosts.end());
  for (const auto& [host, machine] : machines) {
    if (wanted.contains(machine) && !plays_a_machine(host)) names.insert(host);
  }
  return {names.begin(), names.end()};
}

std::vector<std::string> Machines::look_up_names_of(const std::vector<std::string>& hosts,
                                                    bool& is_whole) {
  const std::map<std::string, std::uint64_t> machines = ranks_.machines();
  const auto look_up = [&](const std::string& host) {
    if (resolver_.look_up(host).is_pending) is_whole = false;
    return addresses_of(host);
  };
  is_whole = true;
  std::set<bootstrap::Address> wanted;
  for (const std::string& host : hosts) {
    if (machines.contains(host) && machines.at(host) == 0) wanted.merge(look_up(host));
  }
  const auto is_wanted = [&](const bootstrap::Address& each) { return wanted.contains(each); };
  std::vector<std::string> names = hosts;
  for (const auto& [host, machine] : machines) {
    if (!wanted.empty() && std::ranges::count_if(look_up(host), is_wanted) > 0)
      names.push_back(host);
  }
  return all_names_of(names);
}

bool Machines::is_here(const std::string& host) {
  if (plays_a_machine(host)) return false;
  if (const std::uint64_t machine = ranks_.machines()[host]) return machine == own_machine();
  const bootstrap::Interfaces interfaces;
  const std::string own = absl::AsciiStrToLower(own_host());
  return host == own || host == own.substr(0, own.find('.')) ||
         std::ranges::any_of(addresses_of(host),
                             [&](const bootstrap::Address& each) { return interfaces.owns(each); });
}

}  // namespace landfall::launch
