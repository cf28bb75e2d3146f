// A model-made test of every kind of request at once. One rank of whole_record.sh.
// It appends "TIME VERB KEY=VALUE..." lines to life-N, each in one write, so they outlive SIGKILL.
#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <condition_variable>
#include <csignal>
#include <landfall/checkpoints.hpp>
#include <map>
#include <mutex>
#include <random>

#include "common.hpp"

namespace {
using u64 = unsigned long;
long setting(const char* name, long usual = 0) { return getenv(name) ? atol(getenv(name)) : usual; }
bool planted(std::string_view name) { return getenv("PLANT") && name == getenv("PLANT"); }
const u64 life = setting("LIFE"), at_once_share = setting("AT_ONCE"), big = setting("BIG", 3 << 20);
const u64 depth = setting("DEPTH", 3);
const bool is_solver = setting("SOLVER"), commits = setting("COMMITS");
const bool is_impatient = setting("IMPATIENT");
const bool plants_late = planted("late"), plants_byte = planted("byte");
constexpr PartId part_count = 7;
constexpr u64 key_count = 4, job_slots = 1 << 16;

long now() { return Clock::now().time_since_epoch().count(); }
u64 mix(u64 x) {
  return x = (x ^ x >> 31) * 0x9e3779b97f4a7c15, (x ^ x >> 29) * 0xbf58476d1ce4e5b9 + 1;
}
u64 dice(u64 sides) {
  thread_local std::mt19937_64 random(std::random_device{}());
  return random() % sides;
}
int file(const char* name, int flags) {
  return open((name + std::to_string(life)).c_str(), O_CREAT | flags, 0600);
}
std::atomic<long>* mapped(const char* name, u64 count) {
  const int descriptor = file(name, O_RDWR);
  if (ftruncate(descriptor, count * 8) != 0) _exit(2);
  return static_cast<std::atomic<long>*>(
      mmap(nullptr, count * 8, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0));
}
const int record = file("life-", O_WRONLY | O_APPEND);
std::atomic<long>* const unrun =
    mapped("jobs-", job_slots);  // When each job that has yet to run was queued.
std::atomic<long>* const orders = mapped("orders-", 8);
enum Order { to_close, trap_point, trap_signal, to_regroup, slow_pages, to_rest, to_exit };
enum Point {
  push_by_library = 1,
  push_by_idle_worker,
  push_by_reading_job,
  after_push,
  in_arrival,
  in_offer,
  after_accept,
  after_view,
  after_restore,
  in_save,
  after_save
};

void note(const char* format, auto... values) {
  char line[700];
  int size = snprintf(line, 30, "%ld ", now());
  size += std::min(599, snprintf(line + size, 600, format, values...));
  line[size] = '\n';
  if (write(record, line, size + 1) < 0) _exit(2);
}
/// The wait lets a confirmation that ran ahead get out, and lets earlier jobs run.
void trap(long point) {
  if (orders[trap_point] != point || !orders[trap_point].exchange(0)) return;
  note("trap point=%ld", point);
  sleep_for(dice(3) * 10ms);
  if (const long way = orders[to_exit]) {
    note("%s", "closing");
    return std::thread([way] { way == 1 ? quick_exit(0) : exit(way == 2 ? 0 : 3); }).detach();
  }
  kill(getpid(), orders[trap_signal]);
}

thread_local long job_number, job_time;
thread_local bool is_worker, is_in_job;
struct Queue final : ReadyQueue {
  const unsigned workers = setting("WORKERS", 2);
  ThreadPool pool{workers}, delay{1};
  std::atomic<long> pushed = 0, by_place[4]{};
  void push(Batch batch) noexcept override {
    if (!plants_late) return enter(std::move(batch));
    delay.submit(
        [this, batch = std::move(batch)]() mutable { sleep_for(500us), enter(std::move(batch)); });
  }
  void enter(Batch batch) {
    const Point place = !is_worker  ? push_by_library
                        : is_in_job ? push_by_reading_job
                                    : push_by_idle_worker;
    trap(place);
    ++by_place[place];
    Batch dated;
    const long time = now();
    while (Job* job = batch.pop()) {
      const long number = ++pushed;
      unrun[number % job_slots] = time;
      dated.push(Job::from([=] {
        job_number = number, job_time = time, is_worker = is_in_job = true;
        job->run();
        is_in_job = false, unrun[number % job_slots] = 0;
      }));
    }
    pool.push(std::move(dated));
    trap(after_push);
  }
  unsigned worker_count() const noexcept override { return workers; }
  bool push_takes_no_lock() const noexcept override { return true; }
};
Queue& queue = *new Queue;
void entered(bool at_once) {
  if (at_once) job_number = ++queue.pushed, job_time = now();
}

/// On request, one page of the buffer takes up to 0.6 s to come back, as from swap.
void maybe_page_out(void* buffer, u64 size) {
  if (size < 8192 || orders[slow_pages] <= 0 || orders[slow_pages]-- <= 0) return;
  static std::mutex mutex;
  static std::map<u64, std::string> swap;
  static const int faults = [] {
    const int made = syscall(SYS_userfaultfd, O_CLOEXEC);
    uffdio_api api{.api = UFFD_API};
    if (made < 0 || ioctl(made, UFFDIO_API, &api) != 0) return -1;
    std::thread([made] {
      for (uffd_msg fault; read(made, &fault, sizeof fault) > 0;) {
        const uffdio_range page{fault.arg.pagefault.address & ~4095ul, 4096};
        const auto kept = (std::lock_guard(mutex), swap.extract(page.start));
        if (!kept) continue;
        sleep_for(100ms + dice(500) * 1ms);
        uffdio_copy copy{.dst = page.start,
                         .src = u64(kept.mapped().data()),
                         .len = 4096,
                         .mode = UFFDIO_COPY_MODE_DONTWAKE};
        if (ioctl(made, UFFDIO_COPY, &copy) != 0) _exit(2);
        ioctl(made, UFFDIO_UNREGISTER, &page), ioctl(made, UFFDIO_WAKE, &page);
        note("%s", "slow_page");
      }
    }).detach();
    return made;
  }();
  char* const page = reinterpret_cast<char*>((u64(buffer) + 4095 + dice(size - 8191)) & ~4095ul);
  if (faults < 0 || !(std::lock_guard(mutex), swap.try_emplace(u64(page), page, 4096).second))
    return;
  uffdio_register one{.range = {u64(page), 4096}, .mode = UFFDIO_REGISTER_MODE_MISSING};
  if (ioctl(faults, UFFDIO_REGISTER, &one) == 0) madvise(page, 4096, MADV_DONTNEED);
}
using Words = std::vector<u64>;
std::shared_ptr<Words> pattern(u64 name, u64 count) {
  auto words = std::make_shared<Words>(count);
  for (u64 i = 0, step = mix(name); i < count; ++i) (*words)[i] = name + i * step;
  maybe_page_out(words->data(), count * 8);
  return words;
}
bool matches(const void* bytes, u64 size, u64 name) {
  if (plants_byte && size > 0 && dice(500) == 0)
    static_cast<char*>(const_cast<void*>(bytes))[size - 1] ^= 1;
  u64 wrong = size % 8;
  for (u64 i = 0, step = mix(name); i < size / 8; ++i)
    wrong |= static_cast<const u64*>(bytes)[i] ^ (name + i * step);
  return wrong == 0;
}
std::shared_ptr<void> room(u64 size) {
  std::shared_ptr<void> memory(malloc(size + 8),
                               [size](void* own) { explicit_bzero(own, size), free(own); });
  maybe_page_out(memory.get(), size);
  return memory;
}
u64 words_for(u64 seed) {
  const u64 kind = (mix(seed) >> 20) % depth < 3 ? mix(seed) >> 8 & 63 : 0;
  return (mix(seed + 1) >> 8) % (kind < 30                ? 64
                                 : is_solver || kind < 52 ? 1500
                                 : kind < 62              ? 40000
                                                          : big / 8);
}

std::atomic<u64> requests;
u64 begin(const char* kind, const char* format, auto... values) {
  const u64 id = life << 22 | ++requests;
  note((std::string("post id=%lu kind=%s ") + format).c_str(), id, kind, values...);
  return id;
}
void end(u64 id, const Error& error, const char* format, auto... values) {
  note((std::string("done id=%lu code=%s q=%ld at=%ld ") + format + " # %.300s").c_str(), id,
       name_of(error.code).data(), job_number, job_time, values..., error.message.c_str());
}
/// Counts requests, to wait for them.
struct Tally {
  std::mutex mutex;
  std::condition_variable changed;
  long open = 0;
  bool has_failed = false;
  void add() {
    const std::lock_guard lock(mutex);
    ++open;
  }
  void take(bool ok) {
    const std::lock_guard lock(mutex);
    --open, has_failed |= !ok, changed.notify_all();
  }
  bool wait(bool until_a_failure = false) {
    std::unique_lock lock(mutex);
    changed.wait(lock, [&] { return open == 0 || (until_a_failure && has_failed); });
    return !std::exchange(has_failed, false);
  }
};

void send(const Channel& channel, u64 view, Rank to, Tag tag, u64 count, Tally& tally) {
  const u64 id = begin("send", "view=%lu peer=%u tag=%lu size=%lu", view, to, tag, count * 8);
  const auto words = pattern(id, count);
  const PostOptions options{
      .priority = int(dice(3)), .at_once = dice(100) < at_once_share, .header = unsigned(id)};
  tally.add();
  const auto done = [=, &tally](Completion result) {
    entered(options.at_once && result.ok());
    std::ranges::fill(*words, 0);
    end(id, result.error, "delivery=%d", int(result.delivery));
    tally.take(result.ok());
  };
  if (count < 4000 && dice(4) == 0 &&
      channel.send_copy(to, tag, *words, done, options) == ErrorCode::ok)
    return;
  const OperationId posted = channel.send(to, tag, *words, done, options);
  if (view == 0 && dice(30) == 0) sleep_for(dice(300) * 1us), channel.cancel(posted);
}
void arrive(u64 view, Rank from, Tag tag, u64 name, const void* bytes, u64 size) {
  trap(in_arrival);
  note("got name=%lu view=%lu peer=%u tag=%lu size=%lu good=%d q=%ld at=%ld", name, view, from, tag,
       size, matches(bytes, size, name), job_number, job_time);
}
Callback on_received(u64 id, u64 view, const std::shared_ptr<void>& buffer, bool at_once,
                     Tally* tally) {
  return [=](Completion result) {
    entered(at_once && result.ok());
    if (result.ok())
      arrive(view, result.peer, result.tag, result.header, buffer.get(), result.size);
    end(id, result.error, "");
    if (tally) tally->take(result.ok());
  };
}
/// Tags 0 and 1 are for receives, 2 and 3 for a subscription, and 4 and 5 for offers.
void stand(const Channel& channel, u64 view) {
  const bool at_once = dice(100) < at_once_share;
  channel.subscribe_range({2, 3}, {.bytes = big + 400000, .messages = 3},
                          [=](Message message) {
                            entered(at_once);
                            arrive(view, message.source(), message.tag(), message.header(),
                                   message.bytes().data(), message.bytes().size());
                          },
                          {}, {at_once});
  channel.on_offer({4, 5},
                   [=](Offer offer) {
                     trap(in_offer);
                     if (view == 0 && dice(20) == 0) return note("reject name=%u", offer.header());
                     const auto buffer = room(offer.size());
                     const bool quick = dice(100) < at_once_share;
                     const u64 id = begin("accept", "view=%lu peer=%u", view, offer.source());
                     offer.accept({buffer.get(), offer.size()},
                                  on_received(id, view, buffer, quick, nullptr),
                                  {.at_once = quick});
                     trap(after_accept);
                   },
                   {}, {at_once});
}

void get(const Store& store, u64 view, std::vector<BlockName> names, Tally& tally) {
  std::string peers;
  for (const BlockName& name : names) peers += std::to_string(name.owner) + ",";
  const u64 id = begin("get", "view=%lu peer=%s", view, peers.c_str());
  tally.add();
  const auto done = [=, &tally](Completion result, std::vector<Pinned> blocks) {
    for (u64 i = 0; result.ok() && i < names.size(); ++i) {
      const u64 name = blocks.at(i).as<u64>()[0];
      note("block id=%lu name=%lu peer=%u key=%lu size=%lu good=%d at=%ld", id, name,
           names[i].owner, names[i].key, blocks[i].size(),
           matches(blocks[i].data(), blocks[i].size(), name), job_time);
    }
    end(id, result.error, "");
    tally.take(result.ok());
  };
  const GetId posted =
      names.size() > 1
          ? store.get_all(names, done)
          : store.get(names[0].owner, names[0].key,
                      [=](Completion result, Pinned block) { done(result, {std::move(block)}); });
  if (view == 0 && dice(10) == 0) sleep_for(dice(2000) * 1us), store.cancel(posted);
}
u64 publish(const Store& store, u64 view, BlockKey key) {
  const u64 count = 1 + words_for(dice(-1)) + words_for(dice(-1));
  const u64 id = begin("publish", "view=%lu key=%lu size=%lu", view, key, count * 8);
  const auto words = pattern(id, count);
  store.publish(key, *words, [=](Completion result) {
    std::ranges::fill(*words, 0), end(id, result.error, "");
  });
  return id;
}

/// On the node's own channels, whatever the views do.
void background(const Node& node, Tally& tally) {
  const Store store(node.channel(2), {.cache_bytes = 8 * big + (2 << 20)});
  u64 published[key_count]{};
  for (u64 key = 0; key < key_count; ++key) published[key] = publish(store, 0, key);
  for (; !orders[to_close]; sleep_for(dice(setting("GAP_US", 4000)) * 1us)) {
    if (orders[to_rest] || (std::lock_guard(tally.mutex), tally.open > 60)) continue;
    const u64 kind = is_solver ? 9 : dice(10), key = dice(key_count);
    if (kind == 0) {
      store.withdraw(key);
      note("withdrawn name=%lu", published[key]);
      published[key] = publish(store, 0, key);
    } else if (kind < 5) {
      std::vector<BlockName> names(1 + dice(3));
      for (BlockName& name : names) name = {Rank(dice(node.size())), dice(key_count)};
      get(store, 0, names, tally);
    } else {
      send(node.channel(1), 0, dice(node.size()), 2 + dice(4), words_for(dice(-1)), tally);
    }
  }
}

/// Each word is a map x -> high * x + low. Composing them is associative, and does not commute.
u64 compose(const u64& lower, const u64& higher) {
  return (lower >> 32) * (higher >> 32) << 32 | std::uint32_t((higher >> 32) * lower + higher);
}
void collective(const View& view, u64 seed, Tally& tally) {
  const std::vector<Rank> members(view.members().begin(), view.members().end());
  const Rank self = view.channel().rank(), root = members[(mix(seed + 5) >> 8) % members.size()];
  const u64 kind = (mix(seed + 6) >> 8) % 6, count = words_for(seed + 7) + words_for(seed + 9);
  const bool sums = mix(seed + 11) >> 8 & 1;
  const auto value = [=](Rank rank, u64 i) {
    return (seed * (2 * rank + 3) + i * 0x10003000507) | 1ul << 32;
  };
  const auto words = std::make_shared<Words>(count);
  for (u64 i = 0; i < count; ++i) (*words)[i] = value(self, i);
  maybe_page_out(words->data(), count * 8);
  std::vector<std::size_t> counts;
  for (u64 left = count; counts.size() < members.size(); left -= counts.back())
    counts.push_back(
        counts.size() + 1 == members.size() ? left : mix(seed + counts.size()) % (left / 2 + 1));
  const char* const names[] = {"barrier",    "allreduce", "reduce_scatter",
                               "all_gather", "reduce",    "multicast"};
  const u64 id = begin(names[kind], "view=%lu group=%lu root=%u", view.number(), seed, root);
  tally.add();
  Callback done = [=, &tally](Completion result) {
    std::vector<Rank> order = members;
    if (kind == 4)
      std::stable_partition(order.begin(), order.end(), [&](Rank rank) { return rank == root; });
    bool good = true;
    for (u64 seat = 0, i = 0; result.ok() && kind > 0 && seat < members.size(); ++seat) {
      for (const u64 stop = i + counts[seat]; i < stop; ++i) {
        u64 all = value(order[0], i);
        for (u64 n = 1; n < order.size(); ++n)
          all = sums ? all + value(order[n], i) : compose(all, value(order[n], i));
        const u64 wanted = kind == 3                   ? value(members[seat], i)
                           : kind == 5                 ? value(root, i)
                           : kind == 4 && self != root ? value(self, i)
                                                       : all;
        good &= (*words)[i] == wanted || (kind == 2 && members[seat] != self);
      }
    }
    std::ranges::fill(*words, 0);
    end(id, result.error, "good=%d", good);
    tally.take(result.ok());
  };
  Collectives& all = view.collectives();
  const auto post = [&](auto how) {
    if (kind == 0) return all.barrier(std::move(done));
    if (kind == 1) return all.allreduce(*words, how, std::move(done));
    if (kind == 2) return all.reduce_scatter(*words, counts, how, std::move(done));
    if (kind == 3) return all.all_gather(*words, counts, std::move(done));
    if (kind == 4 && self == root)
      return all.reduce(Sources::any(), 1, *words, how, std::move(done));
    if (kind == 4) return all.contribute(root, 1, *words, how, std::move(done));
    if (self == root) return all.multicast(Sources::any(), 1, *words, std::move(done));
    all.receive_multicast(root, Sources::any(), 1, *words, std::move(done));
  };
  sums ? post(Reduce::sum)
       : post([](const u64& lower, const u64& higher) { return compose(lower, higher); });
}

bool save(const View& view, Checkpoints& checkpoints, u64 step, const std::vector<PartId>& mine,
          Tally& tally) {
  const u64 name = view.number() << 32 | step;  // Later ones are higher.
  const u64 id = begin(commits ? "commit" : "save", "view=%lu name=%lu", view.number(), name);
  std::vector<std::shared_ptr<Words>> kept;
  std::vector<SavedBlock> blocks;
  blocks.reserve(mine.size());
  for (const PartId part : mine)
    blocks.push_back(
        {part, name, *kept.emplace_back(pattern(name + part, words_for(name + part)))});
  const auto done = [id, kept, &tally](Completion result) {
    end(id, result.error, "delivery=%d", int(result.delivery));
    if (result.ok()) note("%s", "saved"), trap(after_save);
    tally.take(result.ok() || result.error.code == ErrorCode::save_skipped ||
               result.error.code == ErrorCode::no_keeper);
  };
  tally.add();
  commits ? view.commit({step, std::to_string(name)}, done) : checkpoints.save(name, blocks, done);
  if (orders[trap_point] == in_save)
    sleep_for(dice(8000) * 1us), orders[trap_point] = 0, kill(getpid(), orders[trap_signal]);
  // A request outlasts its view only if no member waits, so they often choose alike.
  if (is_impatient && ((mix(name) >> 8) % 4 == 0 || dice(30) == 0)) return false;
  return tally.wait();
}

void work(const View& view, Checkpoints& checkpoints) {
  const Rank self = view.channel().rank();
  const u64 number = view.number();
  Tally& tally = *new Tally;  // A step that fails may be left with its requests pending.
  std::vector<PartId> mine;
  for (PartId part = 0; const Rank owner : deal_parts(view, part_count)) {
    if (owner == self) mine.push_back(part);
    ++part;
  }
  u64 step = view.committed() ? view.committed()->number : 0;
  if (!commits) {
    std::vector<PartId> wanted = mine;
    if (const PartId extra = dice(part_count); !std::ranges::count(mine, extra))
      wanted.push_back(extra);
    const u64 id = begin("restore", "view=%lu", number);
    tally.add();
    checkpoints.restore(view, wanted, [&](const Restored& result) {
      bool good = result.state != Restored::State::saved || result.blocks.size() == wanted.size();
      for (const auto& [part, key, bytes] : result.blocks)
        good &= key == result.step && bytes.size() == 8 * words_for(key + part) &&
                matches(bytes.data(), bytes.size(), key + part);
      step = std::uint32_t(result.step);
      end(id, result.error, "name=%lu good=%d", result.step, good);
      if (result.ok()) trap(after_restore);
      tally.take(result.ok() || result.error.code == ErrorCode::bad_checkpoint);
    });
    if (!tally.wait()) return;
  }
  // The same number with a new note, as after moving the copies.
  if (is_impatient && commits && step > 0 &&
      (!save(view, checkpoints, step, mine, tally) || number % 2 == 0))
    return;
  stand(view.channel(), number);
  const Store store(view.channel(1));
  if (!is_solver) publish(store, number, 0);
  while (!orders[to_close] && !orders[to_regroup].exchange(0)) {
    const u64 seed = mix(number << 32 | ++step);
    const u64 many = (seed >> 20) % 4 == 0 ? depth : 3;
    for (const Rank peer : view.members()) {
      for (u64 n = 0; n < (is_solver ? 1 : many); ++n) {
        const u64 out = mix(seed + self * 4096 + peer * 8 + n),
                  in = mix(seed + peer * 4096 + self * 8 + n);
        send(view.channel(), number, peer, (out >> 8) % 6, words_for(out), tally);
        if ((in >> 8) % 6 > 1) continue;
        const u64 size = words_for(in) * 8, id = begin("receive", "view=%lu peer=%u", number, peer);
        const auto buffer = room(size);
        const bool quick = dice(100) < at_once_share;
        tally.add();
        std::vector<MutableBuffer> pieces;
        for (u64 at = 0, each = dice(4) ? size : 100 + dice(3000); at < size; at += each)
          pieces.emplace_back(static_cast<char*>(buffer.get()) + at, std::min(each, size - at));
        const bool follows = dice(5) == 0;
        const OperationId posted = view.channel().receive_scatter(
            peer, (in >> 8) % 6, pieces, on_received(id, number, buffer, quick, &tally),
            {.exact_size = true, .buffer_follows = follows, .at_once = quick});
        if (follows)
          sleep_for(dice(100) * 1us),
              view.channel().supply_buffer(posted, std::span<const MutableBuffer>(pieces));
      }
    }
    if (!is_solver) {
      for (u64 n = 0; n < many; ++n) {
        collective(view, mix(~seed + n), tally);
        get(store, number, {{view.members()[dice(view.members().size())], 0}}, tally);
      }
    }
    if (!tally.wait(true)) return;
    if (step % (is_solver ? 200 : 2) == 0 && !save(view, checkpoints, step, mine, tally)) return;
    sleep_for(dice(is_solver ? 2000 : 10000) * 1us);
  }
}
}  // namespace

int main() {
  std::optional<Node> node;
  try {
    node.emplace(Node::join(Options::from_environment(), queue));
  } catch (const Exception& failure) {
    note("join_failed # %s", failure.what());
    _exit(3);
  }
  note("joined rank=%u generation=%u", node->rank(), node->generation());
  if (setting("COOPERATE")) queue.pool.cooperate([&] { return node->make_idle_wait(); });
  for (long n = setting("SPINNERS"); n > 0; --n)
    std::thread([] {
      for (lower_this_thread();;) now();
    }).detach();
  stand(node->channel(1), 0);
  Tally tally;
  std::thread side(background, std::cref(*node), std::ref(tally));
  Checkpoints checkpoints(
      *node, {.folder = getenv("FOLDER") ? getenv("FOLDER") : "", .subject = "record"});
  while (!orders[to_close]) {
    const u64 id = begin("next_view", "view=%d", 0);
    auto promise = std::make_shared<std::promise<NextView>>();
    auto next = promise->get_future();
    node->next_view([=](const NextView& result) {
      std::string members = ",";
      if (result.ok()) {
        for (const Rank rank : result.view.members())
          members +=
              std::to_string(rank) + "." + std::to_string(result.view.generation_of(rank)) + ",";
      }
      end(id, result.error, "number=%lu members=%s name=%s", result.ok() ? result.view.number() : 0,
          members.c_str(),
          result.ok() && commits && result.view.committed() ? result.view.committed()->note.c_str()
                                                            : "0");
      trap(after_view);
      promise->set_value(result);
    });
    while (next.wait_for(20ms) != std::future_status::ready && !orders[to_close]) {
    }
    if (orders[to_close]) break;
    const auto [error, view] = next.get();
    if (error.code == ErrorCode::replaced) orders[to_close] = 1;
    if (view) work(view, checkpoints);
    note("pushes library=%ld idle=%ld job=%ld", queue.by_place[1].exchange(0),
         queue.by_place[2].exchange(0), queue.by_place[3].exchange(0));
  }
  note("%s", "closing");
  side.join();
  node->close();
  tally.wait();
  sleep_for(700ms);
  note("%s", "closed");
  _exit(0);
}
