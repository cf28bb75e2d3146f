#include "chaos/injector/packet_filter.hpp"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

namespace landfall::chaos {
namespace {

// By path, since /usr/sbin is not in an ordinary user's PATH.
constexpr const char* nft = "/usr/sbin/nft";

/// A connection, named alike in both ways: the other host, its port, and this host's port.
constexpr const char* arriving = "ip saddr . tcp sport . tcp dport";
constexpr const char* leaving = "ip daddr . tcp dport . tcp sport";
constexpr const char* connection_type = "type ipv4_addr . inet_service . inet_service";

constexpr const char* is_call = "tcp flags & (syn | ack) == syn";
constexpr const char* drop = "counter name hits drop";
constexpr const char* answer_with_reset = "counter name hits reject with tcp reset";

}  // namespace

void PacketFilter::raise(Fault::Kind kind, Random& random) {
  if (kind == Fault::Kind::reject) return reject();
  if (kind == Fault::Kind::sever) return sever(random);
  block_calls(random);
}

std::string PacketFilter::lift() {
  const auto listing = nlohmann::json::parse(
      launch::run_command(on_host_({nft, "--json", "list counter ip chaos hits"})));
  launch::run_command(on_host_({nft, "delete table ip chaos"}));
  return fmt::format("{}; {} packets hit", description_,
                     listing.at("nftables").back().at("counter").at("packets").dump());
}

void PacketFilter::reject() {
  description_ = "every packet is answered with a reset";
  // The filter's own resets must pass it.
  install({.input = fmt::format("tcp flags & rst == 0 ip saddr @others {}", answer_with_reset),
           .output = fmt::format("tcp flags & rst == 0 ip daddr @others {}", answer_with_reset)});
}

void PacketFilter::sever(Random& random) {
  struct Form {
    const char* name;
    bool drops_input;
    bool drops_output;
    bool destroys;
  };
  // A host that forgets a connection sends a reset, and answers each later packet with another.
  const auto form = random.pick<Form>({{"dropped both ways", true, true, false},
                                       {"dropped on the way in", true, false, false},
                                       {"dropped on the way out", false, true, false},
                                       {"reset", false, false, true},
                                       {"half open", false, true, true}});
  // Drawn after the form, since the number of draws depends on how many connections are open.
  const std::vector<Connection> connections = some_connections(random);
  std::vector<std::string> names;
  names.reserve(connections.size());
  for (const auto& [own_port, address, port] : connections)
    names.push_back(fmt::format("{} . {} . {}", address, port, own_port));
  const std::string elements =
      names.empty() ? "" : fmt::format("elements = {{ {} }};", fmt::join(names, ", "));

  description_ = fmt::format("{} connections are {}", connections.size(), form.name);
  install({.sets = fmt::format("set chosen {{ {}; {} }}", connection_type, elements),
           .input = form.drops_input ? fmt::format("{} @chosen {}", arriving, drop) : "",
           .output = form.drops_output ? fmt::format("{} @chosen {}", leaving, drop) : ""});
  if (form.destroys) destroy(connections);
}

void PacketFilter::block_calls(Random& random) {
  struct Form {
    const char* name;
    const char* action;
    bool lets_connect;  ///< Only what follows TCP's handshake is harmed.
    bool is_late;
  };
  const auto form = random.pick<Form>({{"dropped", drop, false, false},
                                       {"refused", answer_with_reset, false, false},
                                       {"never answered", drop, true, false},
                                       {"reset once connected", answer_with_reset, true, false},
                                       {"answered late", drop, true, true}});
  const auto way = random.between(0, 2);
  const bool blocks_incoming = way != 0;
  const bool blocks_outgoing = way != 1;
  description_ = fmt::format("{} calls are {}",
                             way == 0   ? "outgoing"
                             : way == 1 ? "incoming"
                                        : "all",
                             form.name);

  const auto harmed_ms = form.is_late ? random.between(300, 3'000) : 60'000;
  const auto on_calls = [&](const char* address, const char* connection) {
    const std::string remember =
        fmt::format("add @calls {{ {} timeout {}ms }}", connection, harmed_ms);
    return fmt::format("{} @others {} {}\n", address, is_call,
                       form.lets_connect ? remember : form.action);
  };
  Rules rules{.sets = fmt::format("set calls {{ {}; flags dynamic, timeout; }}", connection_type),
              .input = blocks_incoming ? on_calls("ip saddr", arriving) : "",
              .output = blocks_outgoing ? on_calls("ip daddr", leaving) : ""};
  // Either the greetings are harmed or their answers. Bare acknowledgements pass.
  const bool harms_input = random.one_in(2);
  (harms_input ? rules.input : rules.output) += fmt::format(
      "{} @calls tcp flags & psh == psh {}", harms_input ? arriving : leaving, form.action);
  install(rules);
  // A busy pair has all the connections that it needs, and would make no call.
  if (random.one_in(3)) return;
  const std::vector<Connection> connections = some_connections(random);
  description_ += fmt::format(", and {} connections are reset", connections.size());
  destroy(connections);
}

std::vector<PacketFilter::Connection> PacketFilter::some_connections(Random& random) const {
  const std::string listing = launch::run_command(
      on_host_({"ss", "--no-header", "--numeric", "--tcp", "state", "established",
                fmt::format("( dst {} )", fmt::join(others_, " or dst "))}));
  std::vector<Connection> all;
  for (const auto line : absl::StrSplit(listing, '\n')) {
    // Two queues' lengths, and then each end's address and port.
    const std::vector<std::string> words =
        absl::StrSplit(line, absl::ByAnyChar(" :"), absl::SkipEmpty());
    if (words.size() == 6) all.push_back({words[3], words[4], words[5]});
  }
  if (all.empty()) return all;
  std::vector<Connection> some = all;
  std::erase_if(some, [&](const Connection&) { return !random.one_in(3); });
  return some.empty() ? std::vector{random.pick(all)} : some;
}

void PacketFilter::destroy(const std::vector<Connection>& connections) const {
  if (connections.empty()) return;
  std::vector<std::string> filters;
  filters.reserve(connections.size());
  for (const auto& [own_port, address, port] : connections)
    filters.push_back(fmt::format("( sport = :{} and dst {}:{} )", own_port, address, port));
  launch::run_command(on_host_({"ss", "--kill", "--tcp", "state", "established",
                                fmt::format("( {} )", fmt::join(filters, " or "))}));
}

void PacketFilter::install(const Rules& rules) const {
  launch::run_command(
      on_host_({nft, "--file", "-"}),
      fmt::format("table ip chaos {{\n"
                  "counter hits {{}}\n"
                  "set others {{ type ipv4_addr; elements = {{ {} }}; }}\n{}\n"
                  "chain input {{ type filter hook input priority 0;\n{}\n}}\n"
                  "chain output {{ type filter hook output priority 0;\n{}\n}}\n}}\n",
                  fmt::join(others_, ", "), rules.sets, rules.input, rules.output));
}

}  // namespace landfall::chaos
