// A rank that does what the lines on its standard input say, and prints "ID RESULT..." for each.
// A line is "ID VERB ARGUMENTS". Calls do not wait for each other.
#include <unistd.h>

#include <cstdio>
#include <iostream>
#include <landfall/block_on.hpp>
#include <landfall/landfall.hpp>
#include <landfall/view.hpp>
#include <mutex>
#include <sstream>

using namespace landfall;

static void say(const std::string& id, const std::string& text) {
  const std::string line = id + " " + text + "\n";
  if (write(1, line.data(), line.size()) < 0) _exit(90);
}
static std::string text_of(const Error& error) {
  return error ? std::string(name_of(error.code)) + " " + error.message : "ok";
}

static std::mutex mutex;
static View present;
static View view() {
  const std::scoped_lock lock(mutex);
  return present;
}

static void commit_up_to(const std::string& id, std::uint64_t number, std::uint64_t last,
                         std::size_t bytes) {
  std::string note = "n" + std::to_string(number);
  if (bytes > note.size()) note.resize(bytes, '.');
  view().commit({number, note}, [=](Completion done) {
    if (done.ok() && number < last) return commit_up_to(id, number + 1, last, bytes);
    say(id,
        text_of(done.error) + (done.delivery == Delivery::not_delivered ? " (not_delivered)" : ""));
  });
}

int main() try {
  ThreadPool pool(1);
  Node node = Node::join(Options::from_environment(), pool);
  node.on_peer_event([](const PeerEvent& event) {
    if (event.kind == PeerEvent::Kind::replaced) say("replaced", event.cause);
  });
  say("joined", "ok " + std::to_string(node.rank()) + " " + std::to_string(node.generation()));
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream words(line);
    std::string id, verb;
    std::uint64_t a = 0, b = 0, c = 0;
    words >> id >> verb >> a >> b >> c;
    const auto then = [id](Completion done) { say(id, text_of(done.error)); };
    if (verb == "view") {  // Prints "ok NUMBER MEMBERS COMMITTED".
      node.next_view([id](const NextView& next) {
        if (!next.ok()) return say(id, text_of(next.error));
        std::string members;
        for (const Rank rank : next.view.members())
          members += (members.empty() ? "" : ",") + std::to_string(rank);
        const auto& last = next.view.committed();
        {
          const std::scoped_lock lock(mutex);
          present = next.view;
        }
        say(id, "ok " + std::to_string(next.view.number()) + " " + members + " " +
                    (last ? std::to_string(last->number) : "none"));
      });
    } else if (verb == "commit") {  // FIRST [LAST [NOTE_BYTES]]
      commit_up_to(id, a, b, c);
    } else if (verb == "barrier") {
      view().collectives().barrier(then);
    } else if (verb == "wait") {  // A receive that fails when the view ends.
      view().channel().receive(Sources::any(), 99, MutableBuffer(new char[8], 8), then);
    } else if (verb == "send") {  // TO TAG, on the node's own channel.
      node.send(a, b, ConstBuffer("message", 8), then);
    } else if (verb == "receive") {  // FROM TAG
      node.receive(Rank(a), b, MutableBuffer(new char[8], 8), then);
    } else if (verb == "abort") {
      node.abort(int(a), "the test says so");
    } else if (verb == "close") {
      say(id, text_of(node.close()));
      return 0;
    }
  }
} catch (const Exception& error) {
  say("joined", text_of({error.code(), error.what()}));
  return 1;
}
