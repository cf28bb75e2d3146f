// A recovery loop that waits nothing out. Part P holds a number that depends on P and the step.
// Each step sums all parts, checks the sum and saves. Arguments, after the mode:
//   folder, parts (default: one for each rank), to (the last step), every (steps between saves),
//   ms (a step's time), bytes (in a part), finish=1
//   kill=R:S,...   The first process of rank R kills itself at step S, or as it restores for S = 0.
//                  With R:leftS it closes its node there, and exits with 0
//   term_ms        On SIGTERM, it takes this long to end its step, and then saves and exits
#include <array>
#include <optional>

#include "common.hpp"

namespace {

volatile std::sig_atomic_t is_told_to_end;

void solve(const Node& node, const View& view, Checkpoints& checkpoints) {
  const auto is_due = [&](const std::string& moment) {
    return node.generation() == 0 &&
           (',' + text("kill") + ',').find(',' + to_string(self) + ':' + moment + ',') !=
               std::string::npos;
  };
  const PartId count = number("parts", node.size());
  const std::vector<Rank> owners = deal_parts(view, count);
  std::map<PartId, std::vector<std::uint64_t>> values;
  std::vector<PartId> parts;
  std::vector<SavedBlock> blocks;
  for (PartId part = 0; part < count; ++part) {
    if (owners[part] != self) continue;
    parts.push_back(part);
    values[part].assign(number("bytes", 8) / 8, 0);
    blocks.push_back({.part = part, .bytes = values[part]});
  }

  const auto restored = block_on<Restored>([&](auto then) {
    checkpoints.restore(view, parts, std::move(then));
    if (view.number() > 1 && is_due("0")) sleep_for(20ms), std::raise(SIGKILL);
  });
  if (!restored.ok()) throw Exception(restored.error.code, "restore: " + restored.error.message);
  if (restored.state == Restored::State::finished) return say("restored finished");
  say(restored.state == Restored::State::fresh ? "restored nothing"
                                               : "restored step " + to_string(restored.step));
  for (const RestoredBlock& block : restored.blocks)
    std::ranges::copy(block.bytes.as<std::uint64_t>(), values[block.part].begin());

  for (std::uint64_t step = restored.step + 1; step <= number("to"); ++step) {
    if (is_due(to_string(step))) std::raise(SIGKILL);
    if (is_due("left" + to_string(step))) return say("leaves");
    sleep_for(number("ms") * 1ms);
    if (is_told_to_end) sleep_for(number("term_ms") * 1ms);
    std::array<std::uint64_t, 2> sums{0, std::uint64_t(is_told_to_end)};
    for (auto& [part, value] : values) sums[0] += value.back() += part + 1;
    block_on_success(
        [&](auto then) { view.collectives().allreduce(sums, Reduce::sum, std::move(then)); });
    if (sums[0] != step * count * (count + 1) / 2)
      throw std::runtime_error("wrong sum at step " + to_string(step));
    if (step % number("every", 1) != 0 && sums[1] == 0) continue;
    block_on_success([&](auto then) { checkpoints.save(step, blocks, std::move(then)); });
    say("saved step " + to_string(step));
    if (sums[1] != 0) return say("saved after SIGTERM");
  }
  say("done");
  if (number("finish") == 0) return;
  block_on_success([&](auto then) { checkpoints.finish(std::move(then)); });
  say("finished");
}

void plain(const Node& node) {
  if (!text("term_ms").empty()) std::signal(SIGTERM, [](int) { is_told_to_end = 1; });
  Checkpoints checkpoints(node, {.folder = text("folder"), .subject = "solver"});
  in_views(node, [&](const View& view) { solve(node, view, checkpoints); });
}

// Saves once, with a callback only if `callback` is set, and then drains.
void unheard(const Node& node) {
  static const std::uint64_t value[1]{};
  Checkpoints checkpoints(node, {.folder = text("folder"), .subject = "solver"});
  in_views(node, [&](const View& view) {
    block_on<Restored>([&](auto then) { checkpoints.restore(view, {self}, std::move(then)); });
    Callback callback;
    if (number("callback") != 0)
      callback = [](const Completion& done) { say("save: " + done.error.message); };
    checkpoints.save(1, {{.part = self, .bytes = value}}, std::move(callback));
    sleep_for(1s);
    block_on_success([&](auto then) { node.drain(std::move(then)); });
    barrier(view.collectives());
    say("drained");
  });
}

// Posts 40 saves without waiting, between allreduces, with steps that fall and repeat. Then it goes
// back to the last one in the same view, and in the next.
void overlap(const Node& node) {
  Checkpoints checkpoints(node, {.folder = text("folder"), .subject = "solver"});
  static std::vector<std::vector<std::uint64_t>> states;
  const auto check = [&](const View& view) {
    const Rank other = (self + 1) % node.size();
    const auto restored =
        block_on<Restored>([&](auto then) { checkpoints.restore(view, {other}, std::move(then)); });
    if (!restored.ok()) throw std::runtime_error(restored.error.message);
    if (states.empty()) return;
    if (restored.state != Restored::State::saved || restored.step != 0 ||
        restored.blocks.at(0).bytes.as<std::uint64_t>().back() != 3900 + other)
      throw std::runtime_error("restored another checkpoint");
    say("restored the last");
  };
  in_views(node, [&](const View& view) {
    check(view);
    std::latch saved(40);
    for (int i = 0; i < 40; ++i) {
      checkpoints.save((39 - i) / 2,
                       {{.part = self, .bytes = states.emplace_back(20000, i * 100 + self)}},
                       [&](const Completion& done) {
                         if (!done.ok()) say("failed: " + done.error.message);
                         saved.count_down();
                       });
      barrier(view.collectives());
    }
    saved.wait();
    check(view);
    barrier(node.collectives());  // The first rank to leave ends the view, and would fail the
                                  // view's own.
  });
  in_views(node, [&](const View& view) { check(view), barrier(view.collectives()); });
}

// Saves once, in memory. Then rank 0 deals out tasks of 20 ms to whoever asks, until it is ended.
// Rank 1 throws when the file `fail` exists.
void farm(const Node& node) {
  static const std::uint64_t value[1]{};
  Checkpoints checkpoints(node);
  in_views(node, [&](const View& view) {
    std::vector<PartId> parts;
    std::vector<SavedBlock> blocks;
    for (PartId part = 0; const Rank owner : deal_parts(view, node.size())) {
      if (owner == self) parts.push_back(part), blocks.push_back({.part = part, .bytes = value});
      ++part;
    }
    const auto restored =
        block_on<Restored>([&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
    if (!restored.ok()) throw Exception(restored.error.code, "restore: " + restored.error.message);
    if (restored.step == 0)
      block_on_success([&](auto then) { checkpoints.save(1, blocks, std::move(then)); });
    say("has step 1 in view " + to_string(view.number()));
    const Channel channel = view.channel();
    for (char task[8]{};;) {
      if (self == 1 && exists("fail")) throw std::runtime_error("cannot read my input");
      if (exists("leave." + to_string(self))) std::exit(0);
      if (self == 0) {
        const Completion asked =
            block_on([&](auto then) { channel.receive(Sources::any(), 1, task, std::move(then)); });
        if (!asked.ok()) throw Exception(asked.error.code, asked.error.message);
        block_on_success([&](auto then) { channel.send(asked.peer, 2, task, std::move(then)); });
      } else {
        block_on_success([&](auto then) { channel.send(0, 1, task, std::move(then)); });
        block_on_success([&](auto then) { channel.receive(0, 2, task, std::move(then)); });
        sleep_for(20ms);
      }
    }
  });
}

// Rank 0 publishes a large, a small and an empty block. The others name each several times in one
// get_all, with a cache that holds each once.
void gets(const Node& node) {
  const std::size_t bytes = number("bytes");
  Store store(node.channel(1), {.cache_bytes = bytes + (64 << 10)});
  static std::vector<std::uint32_t> large(self == 0 ? bytes / 4 : 0), small(25, 7), none;
  for (std::size_t i = 0; i < large.size(); ++i) large[i] = i * 2654435761U;
  if (self == 0)
    store.publish(1, large, {}), store.publish(2, small, {}), store.publish(3, none, {});
  if (self != 0) {
    std::vector<Pinned> got;
    block_on_success([&](auto then) {
      store.get_all({{0, 1}, {0, 3}, {0, 1}, {0, 2}, {0, 3}, {0, 2}, {0, 1}},
                    [&, then = std::move(then)](Completion done, auto all) mutable {
                      got = std::move(all), then(std::move(done));
                    });
    });
    bool is_right = got.size() == 7 && got[1] && got[1].size() + got[4].size() == 0 &&
                    got[3].size() == 100 && got[5].as<int>()[24] == 7;
    for (const int at : {0, 2, 6}) {
      is_right = is_right && got[at].size() == bytes;
      for (std::size_t i = 0; is_right && i < bytes / 4; ++i)
        is_right = got[at].as<std::uint32_t>()[i] == std::uint32_t(i * 2654435761U);
    }
    say(is_right ? "got all" : "failed: wrong blocks");
  }
  barrier(node.collectives());
}

}  // namespace

int main(int, char** words) {
  return run(words, {{"plain", plain},
                     {"unheard", unheard},
                     {"overlap", overlap},
                     {"gets", gets},
                     {"farm", farm}});
}
