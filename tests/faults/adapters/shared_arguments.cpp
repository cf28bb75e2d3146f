// A model-made test of OpenMP tasks that share what their callback or handler takes by reference.
// Each case should end with the sum of the tags 1 to 8.
#include <landfall/adapters/openmp.hpp>
#include <landfall/store.hpp>

#include "../exits/common.hpp"

namespace {

constexpr std::array<Tag, 8> tags{1, 2, 3, 4, 5, 6, 7, 8};
constexpr TagRange range{tags.front(), tags.back()};
std::atomic<Tag> sum = 0;
std::atomic<std::size_t> calls = 0;
openmp::Finish end_the_run;

void count_a_call() {
  if (++calls == tags.size()) end_the_run({});
}

void add_tag(const Completion& done) {
#pragma omp task default(shared) if (!is_control())
  sum += done.tag;
  count_a_call();
}

void add_content(const Message& message) {
  Tag content = 0;
  std::memcpy(&content, message.bytes().data(), sizeof content);
  sum += content;
}

void take_message(const Message& message) {
#pragma omp task default(shared) if (!is_control())
  add_content(message);
  count_a_call();
}

void move_message(Message&& message) {
#pragma omp task default(shared) if (!is_control())
  add_content(Message(std::move(message)));  // NOLINT(bugprone-use-after-move): it is the only use
  count_a_call();
}

void take_offer(Offer&& offer) {
#pragma omp task default(shared) if (!is_control())
  {
    const auto content = std::make_shared<std::array<Tag, 1>>();
    offer.accept(*content, [content](const Completion&) {
      sum += content->front();
      count_a_call();
    });
  }
}

void take_block(const Completion& /*done*/, const Pinned& block) {
#pragma omp task default(shared) if (!is_control())
  sum += block.as<Tag>().front();
  count_a_call();
}

void get_blocks(const Store& store) {
  for (const Tag& tag : tags) {
    store.publish(tag, std::span(&tag, 1), {});
    store.get(0, tag, take_block);
  }
}

/// A callback without captures calls one that has some, and destroys it.
void relay(Completion done) {
  Callback inner([tag = std::make_shared<Tag>(done.tag)](const Completion&) {
#pragma omp task if (!is_control())
    sum += *tag;
    count_a_call();
  });
  inner(std::move(done));
}

void post(const Node& node, std::string_view name) {
  if (name == "message") node.subscribe_range(range, {}, take_message);
  if (name == "moved") node.subscribe_range(range, {.messages = 1}, move_message);
  if (name == "offer") node.on_offer(range, take_offer);
  static std::array<std::array<Tag, 1>, tags.size() + 1> inbox;
  static std::atomic<std::size_t> sent = 0;
  for (const Tag& tag : tags) {
    if (name == "function") node.receive(0, tag, inbox[tag], add_tag);
    if (name == "lambda") node.receive(0, tag, inbox[tag], [](auto&& done) { add_tag(done); });
    if (name == "relay") node.receive(0, tag, inbox[tag], relay);
    node.send(0, tag, std::span(&tag, 1), [](const Completion&) { ++sent; }, {.at_once = true});
  }
  // The only worker then runs all callbacks before any task, so no argument survives by chance.
  if (name == "function" || name == "lambda") await(20, [] { return sent == tags.size(); });
}

/// Rank 1 leaves. The task looks at the event again after a later callback.
void hear_a_leave(const Node& node) {
  node.on_peer_event([&node](const PeerEvent& event) {
    using Bytes = std::array<std::byte, sizeof event>;
    static Bytes before;
    std::ranges::copy(std::as_bytes(std::span(&event, 1)), before.begin());
#pragma omp task default(shared) if (!is_control())
    {
      if (!is_control()) await(20, [] { return calls > 0; });
      sum = std::ranges::equal(std::as_bytes(std::span(&event, 1)), before) ? 36 : 0;
    }
    node.drain([](const Completion&) {
      ++calls;
      end_the_run({});
    });
  });
  node.send(1, 1, {}, [](const Completion&) {});
}

}  // namespace

int main(int /*count*/, char** arguments) {
  const std::string_view name = arguments[1];
  openmp::TeamQueue team;
  const Node node = Node::join(Options::from_environment(), team);
  if (node.rank() == 1) {
    block_on([&](Callback then) { node.receive(0, 1, {}, std::move(then)); });
    return 0;
  }
  std::optional<Store> store;
  const auto start = [&](const openmp::Finish& finish) {
    end_the_run = finish;
    say("%s", "started");
    if (name == "pinned") return get_blocks(store.emplace(node.channel(1)));
    name == "event" ? hear_a_leave(node) : post(node, name);
  };
  team.run(start, name == "moved" ? 12 : 2);
  end_the_run = {};
  say("sum=%d", static_cast<int>(sum));
}
