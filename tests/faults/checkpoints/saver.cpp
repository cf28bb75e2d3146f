// A recovery loop that waits nothing out. It saves the steps after the restored one up to `to`,
// checks every restored byte, and prints each outcome. Arguments are NAME=VALUE:
//
//   folder, subject       The options of Checkpoints. The subject is the program's name by default
//   parts, blocks, bytes  Parts (default: one a rank), blocks in a part, and bytes in a block
//   all=1                 Every rank restores every part
//   finish=1              Calls finish at the end
//   anyway=1              Starts from the beginning if restore fails
//   singly=1              Restores one part at a time, and goes on without any that fails
//   empty=S               Step S has no blocks
//   chdir=DIR             Changes to DIR after step 1
//   fork=HOW              Forks while a save is pending; the children call `exit` or `_exit`
//   patient=1             Asks again for a view after `no_keeper`
//   hold=PATH             Waits before step S while PATH.S exists, and so for finish and end
//   once=1                Gives up when its view ends, and leaves the rest to the launcher
//   quiet=1               Sends nothing while it waits there, as in a long task
//   every=MS              Keeps both levels, with that `folder_every`
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <landfall/landfall.hpp>
#include <map>
#include <string>
#include <thread>

using namespace landfall;
using namespace std::chrono_literals;
using std::to_string;

namespace {

std::map<std::string, std::string> arguments;
Rank self;

std::uint64_t number(const char* name, std::uint64_t otherwise) {
  return arguments[name].empty() ? otherwise : std::stoull(arguments[name]);
}

void say(const std::string& text) {
  const std::string line = "rank " + to_string(self) + ": " + text + '\n';
  if (write(1, line.data(), line.size()) < 0) _exit(2);
}

/// Says how a call has failed, and throws if the view has ended.
bool failed(const std::string& call, const Error& error) {
  if (!error) return false;
  say(call + " failed: " + std::string(name_of(error.code)) + ": " + error.message);
  // By name, so that it also builds against a release that lacks some of them.
  const std::string_view code = name_of(error.code);
  if (code == "bad_checkpoint" || code == "invalid_argument" || code == "try_again" ||
      code == "save_skipped" || (code == "no_keeper" && call == "finish"))
    return true;
  throw Exception(error.code, error.message);
}

std::string contents(std::uint64_t step, PartId part, BlockKey key) {
  std::string text = to_string(step) + '/' + to_string(part) + '/' + to_string(key);
  text.resize(number("bytes", 100), static_cast<char>('a' + (step + part + key) % 26));
  return text;
}

void hold(const View& view, const std::string& point) {
  if (arguments["hold"].empty()) return;
  for (bool has_said = false;; has_said = true) {
    std::array<int, 1> held{access((arguments["hold"] + '.' + point).c_str(), F_OK) == 0};
    block_on_success(
        [&](auto done) { view.collectives().allreduce(held, Reduce::max, std::move(done)); });
    if (held[0] == 0) return;
    if (!has_said) say("waits before " + point + " in view " + to_string(view.number()));
    std::this_thread::sleep_for(10ms);
    if (!number("quiet", 0)) continue;
    while (access((arguments["hold"] + '.' + point).c_str(), F_OK) == 0)
      std::this_thread::sleep_for(10ms);
    return;
  }
}

Error save(Checkpoints& checkpoints, std::uint64_t step, const std::vector<SavedBlock>& blocks) {
  std::atomic<bool> is_over = false;
  return block_on([&](Callback done) {
           checkpoints.save(step, blocks, [&, done = std::move(done)](Completion result) mutable {
             is_over = true;
             done(std::move(result));
           });
           const std::string how = arguments["fork"];
           while (!how.empty() && !is_over) {
             const pid_t child = fork();
             if (child == 0) how == "exit" ? std::exit(0) : _exit(0);
             waitpid(child, nullptr, 0);
           }
         })
      .error;
}

int work(const View& view, Checkpoints& checkpoints, PartId count) {
  std::vector<PartId> own, wanted;
  const std::vector<Rank> owners = deal_parts(view, count);
  for (PartId part = 0; part < count; ++part) {
    if (owners[part] == self) own.push_back(part);
    if (owners[part] == self || number("all", 0)) wanted.push_back(part);
  }
  const auto restore = [&](const std::vector<PartId>& parts) {
    return block_on<Restored>(
        [&](auto then) { checkpoints.restore(view, parts, std::move(then)); });
  };
  for (; number("singly", 0) && wanted.size() > 1; wanted.erase(wanted.begin()))
    failed("part " + to_string(wanted.front()), restore({wanted.front()}).error);
  const Restored restored = restore(wanted);
  if (failed("restore", restored.error)) {
    if (!number("anyway", 0)) return 3;
  } else if (restored.state == Restored::State::finished) {
    say("restored finished");
    return 0;
  } else {
    bool is_right = restored.state == Restored::State::fresh ||
                    restored.blocks.size() == wanted.size() * number("blocks", 1);
    for (const RestoredBlock& block : restored.blocks) {
      const auto text = block.bytes.as<char>();
      is_right &= std::string_view(text.data(), text.size()) ==
                  contents(restored.step, block.part, block.key);
    }
    say(!is_right                                  ? "restored WRONG BYTES"
        : restored.state == Restored::State::fresh ? "restored fresh"
                                                   : "restored step " + to_string(restored.step));
  }

  for (std::uint64_t step = restored.step + 1; step <= number("to", 0); ++step) {
    hold(view, to_string(step));
    std::vector<std::string> texts;
    std::vector<SavedBlock> blocks;
    texts.reserve(own.size() * number("blocks", 1));
    for (const PartId part : own) {
      for (BlockKey key = 0; key < number("blocks", 1) && step != number("empty", 0); ++key)
        blocks.push_back({part, key, std::span(texts.emplace_back(contents(step, part, key)))});
    }
    say("begins step " + to_string(step));
    if (!failed("save " + to_string(step), save(checkpoints, step, blocks)))
      say("saved step " + to_string(step));
    if (step == 1 && !arguments["chdir"].empty() && chdir(arguments["chdir"].c_str()) != 0)
      return 2;
  }
  if (number("finish", 0)) {
    hold(view, "finish");
    if (!failed("finish",
                block_on([&](Callback done) { checkpoints.finish(std::move(done)); }).error))
      say("finished");
  } else {
    hold(view, "end");
  }
  return 0;
}

}  // namespace

int main(int argc, char** argv) try {
  arguments["subject"] = program_invocation_short_name;
  for (const std::string word : std::span(argv + 1, argc - 1))
    arguments[word.substr(0, word.find('='))] = word.substr(word.find('=') + 1);
  ThreadPool pool;
  const Node node = Node::join(Options::from_environment(), pool);
  self = node.rank();
  say("has pid " + to_string(getpid()));
  Checkpoints checkpoints(node, {.folder = arguments["folder"],
                                 .subject = arguments["subject"],
                                 .folder_every = std::chrono::milliseconds(number("every", 0))});
  for (;;) {
    const auto [error, view] =
        block_on<NextView>([&](auto then) { node.next_view(std::move(then)); });
    if (error.code == ErrorCode::no_keeper && number("patient", 0)) continue;
    if (error) throw Exception(error.code, error.message);
    try {
      return work(view, checkpoints, number("parts", node.size()));
    } catch (const Exception& failure) {
      if (!calls_for_next_view(failure.code()) || number("once", 0)) throw;
    }
  }
} catch (const std::exception& failure) {
  say(std::string("gives up: ") + failure.what());
  return 1;
}
