// One rank that obeys the lines of its input, and logs every completion and peer event. It has one
// worker, so callbacks run in the order of completion.
#include <algorithm>
#include <functional>
#include <iostream>
#include <landfall/landfall.hpp>
#include <memory>
#include <sstream>
#include <vector>

#include "harness/program.hpp"

namespace landfall::scenario {
namespace {

const u64 incarnation = setting("INCARNATION", 0);
/// What it does on a peer event. `none`: it has no handler. `log`: it only logs. `ready`: it
/// readmits on `ready`. `eager`: it also readmits on `lost`, again and again until that works.
const std::string policy = text_setting("POLICY", "ready");

constexpr Tag stream_tag = 1;

/// The sender's incarnation, the send's number, and then words that follow from those two.
using Payload = std::array<u64, 8>;

/// Keeps one send or one receive open. After a failure it rests for a moment.
struct Stream {
  bool is_on = false;
  bool is_open = false;
  double rests_until = 0;

  bool tries_to_open() { return is_on && now() > rests_until && !std::exchange(is_open, true); }
  void finish(bool ok) {
    is_open = false;
    rests_until = ok ? 0 : now() + 0.2;
  }
};

struct Peer {
  Stream out;
  Stream in;
  bool wants_readmit = false;
};

ThreadPool* pool;
const Node* node;
std::vector<Peer> peers;
u64 last_number = 0;
bool has_ended = false;

Payload payload_of(u64 sender, u64 number) {
  Payload words{sender};
  for (u64 index = 1; index < words.size(); ++index) words[index] = number + (index - 1) * sender;
  return words;
}

void send(Rank peer, Tag tag, ChannelId channel, Stream* stream = nullptr) {
  const u64 number = ++last_number;
  const auto payload = std::make_shared<Payload>(payload_of(incarnation, number));
  node->channel(channel).send(peer, tag, *payload,
                              [payload, number, peer, stream](Completion done) {
                                log_line("done send {} {} {} {}", number, peer,
                                         name_of(done.error.code), done.error.message);
                                if (stream != nullptr) stream->finish(done.ok());
                              });
}

void receive(const Sources& sources, Tag tag, ChannelId channel, Stream* stream = nullptr) {
  const u64 number = ++last_number;
  const auto payload = std::make_shared<Payload>();
  node->channel(channel).receive(sources, tag, *payload, [=](Completion done) {
    const Payload& words = *payload;
    if (done.ok()) {
      const bool is_right = words == payload_of(words[0], words[1]);
      log_line("done receive {} {} {} {}", number, done.peer, is_right ? "ok" : "WRONG", words[0]);
    } else {
      log_line("done receive {} {} {} {}", number, done.peer, name_of(done.error.code),
               done.error.message);
    }
    if (stream != nullptr) stream->finish(done.ok());
  });
}

void readmit(Rank peer) {
  node->readmit(peer, [peer, number = ++last_number](Completion done) {
    log_line("done readmit {} {} {} {}", number, peer, name_of(done.error.code),
             done.error.message);
    if (done.error.code == ErrorCode::peer_lost && policy == "eager") {
      peers[peer].wants_readmit = true;
    }
  });
}

void top_up_streams() {
  for (Rank rank = 0; rank < peers.size() && !has_ended; ++rank) {
    Peer& peer = peers[rank];
    if (std::exchange(peer.wants_readmit, false)) readmit(rank);
    if (peer.out.tries_to_open()) send(rank, stream_tag, 0, &peer.out);
    if (peer.in.tries_to_open()) receive(rank, stream_tag, 0, &peer.in);
  }
}

void close_and_exit(int status) {
  has_ended = true;
  (void)node->close();
  log_line("closed");
  pool->submit([status] { ::_exit(status); });
}

void handle_event(const PeerEvent& event) {
  log_line("event {} {} {} {}", word_for(event.kind), event.peer, event.generation, event.cause);
  if (event.kind == PeerEvent::Kind::replaced) close_and_exit(4);
  if (event.kind == PeerEvent::Kind::ready && policy != "log") readmit(event.peer);
  if (event.kind == PeerEvent::Kind::lost && policy == "eager") readmit(event.peer);
}

/// A command is VERB [PEER [TAG [CHANNEL]]]. The peer -1 stands for any source.
void obey(const std::string& command) {
  std::string verb;
  int peer = 0;
  Tag tag = 0;
  ChannelId channel = 0;
  std::istringstream(command) >> verb >> peer >> tag >> channel;
  if (verb == "send") {
    send(peer, tag, channel);
  } else if (verb == "receive") {
    receive(peer < 0 ? Sources::any() : Sources(peer), tag, channel);
  } else if (verb == "keep_sending") {
    peers[peer].out.is_on = true;
  } else if (verb == "keep_receiving") {
    peers[peer].in.is_on = true;
  } else if (verb == "mesh") {
    for (Rank rank = 0; rank < peers.size(); ++rank) {
      peers[rank].out.is_on = peers[rank].in.is_on = rank != node->rank();
    }
  } else if (verb == "readmit") {
    readmit(peer);
  } else if (verb == "revoke") {
    node->channel(ChannelId(peer)).revoke("the scenario's reason");
  } else if (verb == "hang") {
    for (log_line("hanging");;) ::pause();
  } else if (verb == "close") {
    close_and_exit(0);
  } else {
    give_up("no such command: " + command);
  }
}

void obey_all(std::istream&& commands, char separator) {
  for (std::string line; std::getline(commands, line, separator);) {
    pool->submit([line] { obey(line); });
  }
}

[[noreturn]] void run() {
  pool = new ThreadPool(1);
  node = join_or_exit(*pool);
  peers.resize(node->size());
  if (policy != "none") node->on_peer_event(handle_event);
  obey_all(std::istringstream(text_setting("FIRST")), ';');
  std::thread([gap = setting("GAP_MS", 40) / 1e3] {
    for (;; sleep_for(gap)) pool->submit(top_up_streams);
  }).detach();
  obey_all(std::move(std::cin), '\n');
  ::_exit(0);
}

}  // namespace
}  // namespace landfall::scenario

int main() { landfall::scenario::run(); }
