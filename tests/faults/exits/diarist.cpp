// A model-made load: a short job that mixes every way to post, cancel and refuse, with a store,
// collectives and overlapping saves, up to `finish`. It writes what it saw to ./diary-LIFE.
#include <csignal>
#include <deque>
#include <landfall/checkpoints.hpp>
#include <mutex>
#include <random>

#include "common.hpp"

namespace {

using Bytes = std::vector<unsigned char>;
using Shared = std::shared_ptr<Bytes>;
constexpr unsigned tags = 3, keys = 6;
constexpr std::size_t largest = 1'500'000;
constexpr unsigned char poison = 0xEE;

long setting(const char* name) { return std::getenv(name) ? std::atol(std::getenv(name)) : 0; }

std::atomic<long>* const counters = shared_counters();
const long life = ++counters[0], run = setting("RUN"), plant = setting("PLANT");
/// Whether the messages and the store use channels of the node, and so outlast the views.
const bool is_lasting = setting("LASTING");
const unsigned parts = setting("PARTS");
const int diary =
    open(("diary-" + std::to_string(life)).c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);

unsigned roll(unsigned sides) {
  thread_local std::mt19937 dice{std::random_device()()};
  return dice() % sides;
}
std::atomic<int> order;  ///< SIGUSR1 has it leave, and SIGUSR2 end its view.
const bool uses_at_once = roll(2);

void enter(const char* format, auto... values) {
  char line[900];
  int size = std::snprintf(line, 40, "%.6f ", seconds());
  size = std::min(size + std::snprintf(line + size, 800, format, values...), size + 799);
  line[size++] = '\n';
  if (write(diary, line, size) < 0) _exit(90);
}

std::size_t some_size() {
  constexpr std::size_t limits[] = {1,    9,    64,     64,     600,     600,
                                    5000, 5000, 20'000, 70'000, 300'000, largest};
  return roll(limits[roll(std::size(limits))]);
}

/// Each id has its own stretch of one random text.
const unsigned char* text_of(std::uint64_t id) {
  static const Bytes& text = *new Bytes([] {
    Bytes bytes(largest + 100'100);
    for (std::minstd_rand dice; auto& byte : bytes) byte = dice() >> 8;
    return bytes;
  }());
  return text.data() + id * 7919 % 100'003;
}
Shared block_of(std::uint64_t id, std::size_t size) {
  return std::make_shared<Bytes>(text_of(id), text_of(id) + size);
}
bool is_block(std::uint64_t id, const void* data, std::size_t size) {
  return size == 0 || std::memcmp(text_of(id), data, size) == 0;
}

/// Poisons a buffer that has been given back, and checks later that nothing has written to it.
void retire(const Shared& buffer) {
  static auto& mutex = *new std::mutex;
  static auto& kept = *new std::deque<Shared>;
  if (buffer->empty()) return;
  std::memset(buffer->data(), poison, buffer->size());
  const std::scoped_lock lock(mutex);
  kept.push_back(buffer);
  if (kept.size() < 30) return;
  const Bytes& old = *kept.front();
  if (old[0] != poison || std::memcmp(old.data(), old.data() + 1, old.size() - 1) != 0)
    enter("wrong %s", "a buffer changed after its completion");
  kept.pop_front();
}

template <typename Piece>
std::vector<Piece> pieces_of(Bytes& bytes) {
  std::vector<Piece> pieces;
  std::size_t at = 0;
  for (unsigned cuts = roll(2) ? 0 : roll(6); cuts > 0; --cuts) {
    const std::size_t size = roll(bytes.size() - at + 1);
    pieces.emplace_back(bytes.data() + std::exchange(at, at + size), size);
  }
  pieces.emplace_back(bytes.data() + at, bytes.size() - at);
  return pieces;
}

PostOptions some_options() {
  return {.priority = int(roll(3)), .at_once = uses_at_once && roll(2)};
}

void note_arrival(long view, long place, const Completion& done, const Shared& buffer) {
  if (done.ok()) {
    if (plant == 1 && done.size > 0 && roll(50) == 0) ++buffer->front();
    if (!is_block(done.header, buffer->data(), done.size))
      enter("wrong bytes in message %u", done.header);
    if (plant != 2 || roll(50) > 0)
      enter("got %u %ld %u %lu %lu %ld", done.header, view, done.peer, done.tag, done.size, place);
  }
  retire(buffer);
}

/// The work of one view. It is never freed, since callbacks may outlive the view.
struct Work {
  Work(const Node& own_node, View own_view) : node(own_node), view(std::move(own_view)) {}

  void move_to(const View& next) {
    view = next;
    number = next.number();
    is_over = false;
  }

  Rank someone() const { return view.members()[roll(view.members().size())]; }
  void heed(const Error& error) {
    if (calls_for_next_view(error.code) || error.code == ErrorCode::replaced) is_over = true;
  }

  void send() {
    static unsigned sent = 0;
    PostOptions options = some_options();
    const unsigned id = options.header = life << 22 | ++sent;
    const Rank to = someone();
    const Tag tag = roll(tags);
    const Shared block = block_of(id, some_size());
    enter("send %u %ld %u %lu %lu", id, +number, to, tag, block->size());
    ++pending;
    auto then = [=, this](Completion done) {
      enter("sent %u %s %d", id, code_of(done), int(done.delivery));
      heed(done.error);
      retire(block);
      --pending;
    };
    const auto pieces = pieces_of<ConstBuffer>(*block);
    if (const unsigned way = roll(20); way < 3) {
      Bytes copy = *block;
      if (const ErrorCode code = channel.send_copy(to, tag, copy, then, options);
          code != ErrorCode::ok)
        then({.error = {code}, .delivery = Delivery::not_delivered});
    } else if (way < 6) {
      options.buffer_follows = true;
      ids.push_back(channel.send(to, tag, {}, then, options));
      later([=, this, post = ids.back()] { channel.supply_buffer(post, pieces), (void)block; });
    } else if (way == 6 && !block->empty()) {
      ids.push_back(
          channel.send(to, tag, {roll(2) ? nullptr : unusable, block->size()}, then, options));
    } else {
      ids.push_back(channel.send_gather(to, tag, pieces, then, options));
    }
  }

  void receive(Tag tag, bool from_any) {
    PostOptions options = some_options();
    const Sources from = from_any  ? Sources::any()
                         : roll(2) ? Sources(someone())
                                   : Sources::of({someone(), someone()});
    const auto buffer = std::make_shared<Bytes>(roll(8) == 0 ? some_size()
                                                : roll(3)    ? 300'000
                                                             : largest);
    auto& count = from_any ? from_anyone[tag] : from_some;
    ++count;
    auto then = [=, this, &count, place = ++places](Completion done) {
      note_arrival(number, place, done, buffer);
      heed(done.error);
      --count;
    };
    const auto pieces = pieces_of<MutableBuffer>(*buffer);
    options.exact_size = roll(30) == 0;
    if (const unsigned way = roll(20); way < 3) {
      options.buffer_follows = true;
      ids.push_back(channel.receive(from, tag, {}, then, options));
      later([=, this, post = ids.back()] { channel.supply_buffer(post, pieces), (void)buffer; });
    } else if (way == 3) {
      ids.push_back(
          channel.receive(from, tag, {roll(2) ? nullptr : unusable, largest}, then, options));
    } else {
      ids.push_back(channel.receive_scatter(from, tag, pieces, then, options));
    }
  }

  void stand() {
    if (has_handler.exchange(true)) return;
    auto ended = [this](Completion done) { heed(done.error), has_handler = false; };
    const HandlerOptions options{.at_once = uses_at_once && roll(2)};
    auto take = [this](Message message) {
      if (!is_block(message.header(), message.bytes().data(), message.bytes().size()))
        enter("wrong bytes in subscribed %u", message.header());
      enter("got %u %ld %u %lu %lu 0", message.header(), +number, message.source(), message.tag(),
            message.bytes().size());
      if (roll(2)) later([held = std::make_shared<Message>(std::move(message))] {});
    };
    auto consider = [this](Offer offer) {
      auto decide = [this, held = std::make_shared<Offer>(std::move(offer))] {
        if (roll(8) == 0) return held->reject();
        const auto buffer = std::make_shared<Bytes>(roll(8) ? held->size() : some_size());
        held->accept_scatter(
            pieces_of<MutableBuffer>(*buffer),
            [=, this](Completion done) { note_arrival(number, 0, done, buffer); }, some_options());
      };
      roll(2) ? decide() : later(decide);
    };
    handler = roll(2)
                  ? channel.subscribe_range({0, tags}, {roll(2) ? largest : 50'000, 1 + roll(6)},
                                            take, ended, options)
                  : channel.on_offer({0, tags}, consider, ended, options);
  }

  std::atomic<long>& floor_of(Rank owner, unsigned key) {
    return counters[8 + (run % 4 * 16 + owner) * keys + key];
  }

  void publish(unsigned key) {
    store->withdraw(key);
    const long edition = era << 32 | ++editions;
    for (long old = 0;
         old < edition && !floor_of(node.rank(), key).compare_exchange_weak(old, edition);) {
    }
    const Shared block = block_of(edition, 8 + some_size());
    std::memcpy(&block->back() - 7, &edition, 8);
    store->publish(key, *block, [block](Completion) { retire(block); });
  }

  void open_store() {
    store.emplace(is_lasting ? node.channel(6) : view.channel(1),
                  StoreOptions{.cache_bytes = 2 * largest, .unpinned_bytes = roll(3) * largest});
    for (unsigned key = 0; key < keys; ++key) publish(key);
  }

  void get() {
    std::vector<BlockName> names(1 + roll(2) * roll(3));
    std::vector<long> floors;
    for (BlockName& name : names) {
      name = {roll(2) ? view.members()[0] : someone(), roll(keys)};
      floors.push_back(floor_of(name.owner, name.key));
    }
    ++gets;
    last_get = store->get_all(
        names,
        [=, this](Completion done, std::vector<Pinned> blocks) {
          enter("get %s", code_of(done));
          for (std::size_t index = 0; index < blocks.size(); ++index) {
            const auto bytes = blocks[index].as<char>();
            long edition = 0;
            std::memcpy(&edition, &bytes.back() - 7, 8);
            if (!is_block(edition, bytes.data(), bytes.size() - 8) ||
                (!is_lasting && edition >> 32 != era))
              enter("wrong bytes in block %lx", edition);
            if (edition < floors[index] &&
                (is_lasting ? names[index].owner != node.rank() : floors[index] >> 32 == era))
              enter("wrong edition %lx of rank %u, withdrawn for %lx, in a get of %zu", edition,
                    names[index].owner, floors[index], names.size());
          }
          heed(done.error);
          if (roll(2)) later([blocks] {});
          --gets;
        },
        {.priority = int(roll(3))});
  }

  /// A multicast, a reduction to one rank and an allreduce, all at once.
  void combine(unsigned step) {
    const Rank root = view.members()[step % view.members().size()];
    const std::size_t size = std::size_t{3} << step * 7 % 19;
    const bool is_root = root == node.rank();
    auto check = [this](const char* name, const Shared& buffer, auto is_right) {
      ++combining;
      return [=, this](Completion done) {
        enter("collective %s", code_of(done));
        if (done.ok() && !is_right(*buffer)) enter("wrong result of %s", name);
        heed(done.error);
        retire(buffer);
        --combining;
      };
    };
    Collectives& all = view.collectives();
    const Shared tile = block_of(is_root ? step : step + 1, size);
    auto has_tile = check("multicast", tile,
                          [=](const Bytes& bytes) { return is_block(step, bytes.data(), size); });
    is_root ? all.multicast(Sources::any(), 1, *tile, has_tile)
            : all.receive_multicast(root, Sources::any(), 1, *tile, has_tile);
    unsigned char sum = 0;
    for (const Rank rank : view.members()) sum += rank + step;
    auto is_sum = [sum](const Bytes& bytes) { return bytes == Bytes(bytes.size(), sum); };
    const auto values = std::make_shared<Bytes>(size, node.rank() + step),
               share = std::make_shared<Bytes>(*values);
    all.allreduce(*values, Reduce::sum, check("allreduce", values, is_sum));
    is_root ? all.reduce(Sources::any(), 1, *share, Reduce::sum, check("reduce", share, is_sum))
            : all.contribute(root, 1, *share, Reduce::sum,
                             check("contribute", share, [](auto&) { return true; }));
  }

  void later(std::function<void()> chore) {
    const std::scoped_lock lock(mutex);
    chores.push_back(std::move(chore));
  }

  bool do_a_chore() {
    std::unique_lock lock(mutex);
    if (chores.empty()) return false;
    std::swap(chores[roll(chores.size())], chores.back());
    const auto chore = std::move(chores.back());
    chores.pop_back();
    lock.unlock();
    chore();
    return true;
  }

  void obey() const {
    const int signal = order.exchange(0);
    if (signal == SIGUSR2) view.channel(roll(6)).revoke("it was told to");
    if (signal != SIGUSR1) return;
    enter("failed %s", "on purpose");
    if (roll(2)) std::ignore = Error(node.close());
    std::exit(roll(2) * 3);
  }

  /// Takes whatever comes, and cancels nothing, so that a lost wake-up shows as a hang.
  void serve_until(const char* what, auto is_done) {
    for (double limit = seconds() + 25; !is_done(); sleep_for(300us)) {
      obey();
      if (is_lasting && is_over) view.channel().revoke("a peer is gone");
      while (!is_over && do_a_chore()) {
      }
      for (Tag tag = 0; tag < tags && !is_over && !has_handler; ++tag) {
        if (from_anyone[tag] == 0) receive(tag, true);
      }
      if (seconds() < limit) continue;
      limit += 1000;
      enter("wrong wait for %s in view %ld: %d sends, %d gets, %d collectives, handler %d, over %d",
            what, +number, +pending, +gets, +combining, +has_handler, +is_over);
    }
  }

  void take_step(unsigned step) {
    combine(step);
    for (unsigned moves = roll(120); moves > 0; --moves) {
      const unsigned move = roll(100);
      if (move < 35)
        send();
      else if (move < 55 && from_some + from_anyone[0] < 12)
        receive(roll(tags), roll(3) == 0);
      else if (move >= 55 && move < 62 && !ids.empty())
        channel.cancel(ids[ids.size() - 1 - roll(std::min<std::size_t>(ids.size(), 25))]);
      else if (move == 62)
        stand();
      else if (move == 63)
        channel.cancel(handler);
      else if (move >= 64 && move < 72)
        get();
      else if (move >= 72 && move < 76)
        publish(roll(keys));
      else if (move == 76)
        store->cancel(last_get);
      else if (move == 77 && roll(4) == 0)
        open_store();
      else if (move >= 78 && move < 90)
        do_a_chore();
      else if (move >= 94)
        sleep_for(roll(500) * 1us);
    }
    const auto is_idle = [this] {
      return combining == 0 && (pending + gets == 0 || (is_lasting && is_over));
    };
    serve_until("requests", is_idle);
    if (is_over) return;
    ++combining;
    view.collectives().barrier([this](Completion done) { heed(done.error), --combining; });
    serve_until("a barrier", is_idle);
  }

  /// True once the work is done.
  bool carry_on(Checkpoints& checkpoints) {
    std::vector<PartId> own;
    for (PartId part = 0; const Rank rank : deal_parts(view, parts)) {
      if (rank == node.rank()) own.push_back(part);
      ++part;
    }
    enter("restore %ld", +number);
    const auto restored =
        block_on<Restored>([&](auto then) { checkpoints.restore(view, own, std::move(then)); });
    enter("restored %ld %s %d %lu %s", +number, name_of(restored.error.code).data(),
          int(restored.state), plant == 3 ? restored.step / 2 : restored.step,
          restored.error.message.c_str());
    if (restored.error.code == ErrorCode::bad_checkpoint) node.abort(9, "no checkpoint");
    if (restored.error || restored.state == Restored::State::finished) return restored.ok();
    if (restored.step > 0 && restored.blocks.size() != own.size())
      enter("wrong %s", "number of blocks");
    for (const RestoredBlock& block : restored.blocks) {
      if (block.bytes.size() != block.key ||
          !is_block(restored.step * parts + block.part, block.bytes.as<char>().data(), block.key))
        enter("wrong bytes in part %u", block.part);
    }
    if (!store) open_store();
    view.channel(2).receive(Sources::any(), 0, {}, [this](Completion done) { heed(done.error); });
    for (unsigned step = restored.step + 1; step <= setting("STEPS") && !is_over; ++step) {
      take_step(step);
      serve_until("a save", [this] { return saves < 2; });
      if (is_refused) node.abort(8, "the folder is another run's");
      if (is_over) break;
      std::vector<Shared> state;
      std::vector<SavedBlock> blocks;
      for (const PartId part : own) {
        state.push_back(block_of(step * parts + part, parts > 100 ? roll(12'000) : some_size()));
        blocks.push_back({part, state.back()->size(), *state.back()});
      }
      ++saves;
      enter("save %ld %u", +number, step);
      checkpoints.save(step, blocks, [=, this](Completion done) {
        enter("saved %ld %s %u %s", +number, code_of(done), step, done.error.message.c_str());
        if (done.error.message.find("another run") != std::string::npos) is_refused = true;
        heed(done.error);
        for (const Shared& block : state) retire(block);
        --saves;
      });
    }
    serve_until("the last save", [this] { return saves == 0; });
    if (!is_lasting) store.reset();
    if (is_over) return false;
    enter("finish %ld", +number);
    const auto done = block_on<Completion>([&](auto then) { checkpoints.finish(std::move(then)); });
    enter("finished %ld %s %s", +number, code_of(done), done.error.message.c_str());
    if (done.error.message.find("another run") != std::string::npos)
      node.abort(8, "the folder is another run's");
    return done.ok();
  }

  const Node& node;
  View view;
  std::atomic<long> number = view.number();
  const long era = is_lasting ? node.generation() : +number;
  const Channel channel = is_lasting ? node.channel(5) : view.channel();
  void* const unusable = mmap(nullptr, largest, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::optional<Store> store;
  std::atomic<int> pending = 0, gets = 0, combining = 0, saves = 0, from_some = 0,
                   from_anyone[tags]{};
  std::atomic<bool> is_over = false, has_handler = false, is_refused = false;
  std::vector<OperationId> ids;
  OperationId handler{};
  GetId last_get{};
  long places = 0, editions = 0;
  std::mutex mutex;
  std::vector<std::function<void()>> chores;
};

}  // namespace

int main() try {
  enter("born %ld %d %d", run, getpid(), uses_at_once);
  for (const int signal : {SIGUSR1, SIGUSR2})
    std::signal(signal, [](int number) { order = number; });
  ThreadPool pool(1);
  const Node node = Node::join(Options::from_environment(), pool);
  enter("joined %u", node.rank());
  if (roll(2)) pool.cooperate([&] { return node.make_idle_wait(); });
  Checkpoints checkpoints(node,
                          {.folder = setting("IN_FOLDER") ? "saves" : "", .subject = "diary"});
  for (Work* work = nullptr;;) {
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error) enter("noview %s", error.message.c_str());
    if (error.code == ErrorCode::no_keeper) continue;
    if (error) throw Exception(error.code, error.message);
    std::string members;
    for (const Rank rank : view.members())
      members += std::to_string(rank) + "." + std::to_string(view.generation_of(rank)) + ",";
    enter("view %lu %s %lu", view.number(), members.c_str(),
          view.committed() ? view.committed()->number : 0);
    while (work != nullptr && work->do_a_chore()) {
    }
    if (work == nullptr || !is_lasting) work = new Work(node, view);
    work->move_to(view);
    if (work->carry_on(checkpoints)) break;
  }
  enter("done %s", "");
} catch (const Exception& failure) {
  enter("failed %s %s", name_of(failure.code()).data(), failure.what());
  return 1;
}
