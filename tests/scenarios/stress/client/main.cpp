// One rank that obeys the lines of its input, and records every post and completion.
// Usage: stress_client RECORD_FILE
#include <sys/resource.h>
#include <sys/wait.h>

#include <deque>
#include <iostream>
#include <memory>
#include <sstream>

#include "stress/client/buffer.hpp"

namespace landfall::scenario::stress {
namespace {

const bool readmits = setting("READMIT", 0) != 0;
const bool varies_priorities = setting("PRIORITIES", 0) != 0;

class Queue final : public ReadyQueue {
 public:
  void push(Batch batch) noexcept override {
    if (!queues_callbacks) return batch.run_all();
    waiting_ += batch.size();
    worker.after(0, [this, jobs = std::make_shared<Batch>(std::move(batch))] {
      waiting_ -= jobs->size();
      jobs->run_all();
    });
  }
  [[nodiscard]] std::size_t backlog() const noexcept override { return waiting_; }

 private:
  std::atomic<std::size_t> waiting_{0};
};

/// A run of sends or receives. Its first failure stops it.
struct Flow {
  Kind kind{};
  Sources sources = Sources::any();
  int peer = -1;
  i64 first_tag = 0;
  i64 tag_step = 0;
  i64 window = 0;
  i64 count = 0;  ///< -1 for no end.
  i64 gap = 0;
  std::string mode;
  std::vector<u64> sizes;

  i64 posted = 0;
  i64 open = 0;
  bool is_stopped = false;
  bool is_in_gap = false;
};

std::deque<Flow> flows;
i64 receives_until_exit = -1;
std::vector<Message> held_messages;
bool holds_messages = true;

void close_and_exit() {
  (void)node->close();
  worker.after(0, [] {
    Buffer::audit();
    ::_exit(0);
  });
}

void top_up(Flow& flow);

void complete(Flow& flow, Record& record, Buffer buffer, const Completion& completion) {
  record.done_at = queues_callbacks ? nanoseconds_of(completion.ready_at) : now_ns();
  record.order = ++last_order;
  record.code = completion.error.code;
  record.delivery = completion.delivery;
  record.peer_got = completion.peer;
  const bool has_payload = flow.kind == Kind::receive && completion.ok();
  if (has_payload) {
    record.size = completion.size;
    note_sender(record, buffer.data());
  }
  buffer.take_back(completion.ok());
  if (record.completions++ != 0) return;
  if (!completion.ok() && ++header->failed <= 4) log_line("error {}", completion.error.message);
  ++header->done;
  worker.after(0, [&flow, &record, buffer, has_payload] {
    if (has_payload) check_payload(record, buffer.data());
    buffer.release();
    ++header->checked;
    --flow.open;
    if (record.code != ErrorCode::ok) flow.is_stopped = true;
    if (has_payload && --receives_until_exit == 0) return close_and_exit();
    top_up(flow);
  });
}

void post(Flow& flow) {
  Record& record = records[header->posted];
  record = {.kind = flow.kind,
            .peer = flow.peer,
            .tag = u64(flow.first_tag + flow.tag_step * flow.posted),
            .size = flow.sizes[flow.posted % flow.sizes.size()]};
  const Buffer buffer(record, flow.mode);
  const auto callback = [&flow, &record, buffer](Completion completion) {
    complete(flow, record, buffer, completion);
  };
  const PostOptions options{.priority = varies_priorities ? std::rand() % 5 : 0};
  ++flow.posted;
  ++flow.open;
  record.posted_at = now_ns();
  ++header->posted;
  ids.push_back(
      flow.kind == Kind::send
          ? node->send(flow.peer, record.tag, {buffer.data(), record.size}, callback, options)
          : node->receive(flow.sources, record.tag, {buffer.data(), record.size}, callback,
                          options));
}

void top_up(Flow& flow) {
  while (!flow.is_in_gap && !flow.is_stopped && flow.open < flow.window &&
         flow.posted != flow.count && header->posted < most_records) {
    post(flow);
    if (flow.gap == 0) continue;
    flow.is_in_gap = true;
    worker.after(flow.gap, [&flow] {
      flow.is_in_gap = false;
      top_up(flow);
    });
  }
}

void start_flow(Kind kind, std::istream& words) {
  Flow& flow = flows.emplace_back();
  flow.kind = kind;
  std::string peers;
  words >> peers >> flow.first_tag >> flow.tag_step >> flow.window >> flow.count >> flow.gap >>
      flow.mode;
  for (u64 size = 0; words >> size;) flow.sizes.push_back(size);
  if (peers != "any") {
    std::vector<Rank> ranks;
    std::istringstream list(peers);
    for (std::string rank; std::getline(list, rank, ',');) ranks.push_back(std::stoi(rank));
    flow.sources = Sources::of(ranks);
    if (ranks.size() == 1) flow.peer = ranks[0];
  }
  top_up(flow);
}

/// It must run on the worker, so a subscription needs QUEUE_CALLBACKS.
void take_message(Message message) {
  Record& record = records[header->posted];
  record = {.kind = Kind::receive,
            .completions = 1,
            .peer = -1,
            .peer_got = int(message.source()),
            .tag = message.tag(),
            .size = message.bytes().size(),
            .posted_at = nanoseconds_of(message.ready_at()),
            .done_at = nanoseconds_of(message.ready_at()),
            .order = ++last_order};
  note_sender(record, message.bytes().data());
  check_payload(record, message.bytes().data());
  ids.emplace_back();
  ++header->posted;
  ++header->done;
  ++header->checked;
  if (holds_messages) held_messages.push_back(std::move(message));
}

void compute_for(i64 seconds) {
  for (const i64 end = now_ns() + seconds * second; now_ns() < end;) {
  }
}

/// The child `sleeps`, `execs`, `closes` every descriptor, or just `exits`.
void fork_a_child(const std::string& deed) {
  const pid_t child = ::fork();
  if (child == 0) {
    if (deed == "execs") ::execlp("sleep", "sleep", "40", nullptr);
    for (int file = 3; deed == "closes" && file < 1024; ++file) ::close(file);
    if (deed == "sleeps") ::sleep(40);
    ::_exit(0);
  }
  if (deed == "sleeps" || deed == "execs") return log_line("child {}", child);
  ::waitpid(child, nullptr, 0);
}

void obey(const std::string& command) {
  std::istringstream words(command);
  std::string verb;
  words >> verb;
  if (verb == "send") return start_flow(Kind::send, words);
  if (verb == "receive") return start_flow(Kind::receive, words);
  if (verb == "fork") return fork_a_child(command.substr(verb.size() + 1));
  std::array<i64, 3> numbers{};
  for (i64& number : numbers) words >> number;

  if (verb == "stop_sending") {
    for (Flow& flow : flows) {
      if (flow.kind == Kind::send) flow.count = flow.posted;
    }
  } else if (verb == "cancel") {
    const auto [first, step, count] = numbers;
    for (i64 index = 0; index < count; ++index) node->cancel(ids[first + step * index]);
  } else if (verb == "readmit") {
    node->readmit(numbers[0], [](Completion done) { log_line("readmit {}", done.error.message); });
  } else if (verb == "compute") {
    compute_for(numbers[0]);
  } else if (verb == "compute_on_threads") {
    for (i64 left = numbers[0]; left > 0; --left) std::thread(compute_for, numbers[1]).detach();
  } else if (verb == "exit_after_receives") {
    receives_until_exit = numbers[0];
  } else if (verb == "subscribe") {
    node->subscribe(numbers[0], {.bytes = u64(numbers[1]), .messages = u32(numbers[2])},
                    take_message);
  } else if (verb == "release_messages") {
    holds_messages = false;
    held_messages.clear();
  } else if (verb == "close") {
    close_and_exit();
  } else {
    give_up("no such command: " + command);
  }
}

void resume_with(const PeerEvent& event) {
  if (event.kind == PeerEvent::Kind::ready) node->readmit(event.peer);
  if (event.kind != PeerEvent::Kind::readmitted) return;
  for (Flow& flow : flows) {
    if (flow.peer != int(event.peer)) continue;
    flow.is_stopped = false;
    top_up(flow);
  }
}

void handle_event(const PeerEvent& event) {
  if (event.kind == PeerEvent::Kind::left) return;
  log_line("event {} {} {}", word_for(event.kind), event.peer, event.cause);
  if (readmits) worker.after(0, [event] { resume_with(event); });
}

[[noreturn]] void run(const char* record_file) {
  const rlim_t files = setting("MOST_FILES", 1024);
  const rlimit limit{files, files};
  ::setrlimit(RLIMIT_NOFILE, &limit);
  header = static_cast<Header*>(
      map_shared_file(record_file, sizeof(Header) + most_records * sizeof(Record)));
  records = reinterpret_cast<Record*>(header + 1);
  make_pattern();
  Queue queue;
  node = join_or_exit(queue);
  if (setting("HANDLER", 1) != 0) node->on_peer_event(handle_event);
  worker.add_thread();
  for (std::string line; std::getline(std::cin, line);) {
    worker.after(0, [line] {
      obey(line);
      ++header->obeyed;
    });
  }
  ::_exit(0);
}

}  // namespace
}  // namespace landfall::scenario::stress

int main(int, char** argv) { landfall::scenario::stress::run(argv[1]); }
