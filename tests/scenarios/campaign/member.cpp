// A solver in views that judges nothing. It writes down what it asks for and gets, as lines of JSON
// in $RECORDS/PID.jsonl, and rules.py checks those.
#include <fmt/ranges.h>

#include <cstring>
#include <filesystem>
#include <latch>
#include <list>
#include <map>
#include <vector>

#include "harness/program.hpp"

namespace landfall::scenario {
namespace {

constexpr PartId part_count = 24;
constexpr unsigned urgent_lane = 1;
constexpr u64 messages_of_a_member = 6;

const std::string records = text_setting("RECORDS");
const u64 save_every = setting("SAVE_EVERY", 50);
const bool has_both_levels = text_setting("LEVELS") == "both";
const int record_file = ::open(fmt::format("{}/{}.jsonl", records, ::getpid()).c_str(),
                               O_WRONLY | O_CREAT | O_APPEND, 0644);

template <class... Values>
void record(std::string_view kind, fmt::format_string<Values...> fields, Values&&... values) {
  const std::string line = fmt::format("{{\"kind\":\"{}\",\"at\":{:.6f},{}}}\n", kind, now(),
                                       fmt::format(fields, std::forward<Values>(values)...));
  if (::write(record_file, line.data(), line.size()) < 0) give_up("cannot write the record");
}

void throw_if(const Error& error) {
  if (error) throw Exception(error.code, error.message);
}

u64 mix(u64 value) {
  value = (value ^ value >> 31) * 0x9e3779b97f4a7c15;
  return value ^ value >> 29;
}

/// The first word is the seed, from which all others follow.
std::vector<u64> words_from(u64 seed, u64 count) {
  std::vector<u64> words(count);
  for (u64 index = 0; index < count; ++index) words[index] = seed + index * mix(seed | 1);
  return words;
}

bool is_whole(std::span<const u64> words, u64 count) {
  return !words.empty() && std::ranges::equal(words, words_from(words[0], count));
}

/// One message of a step. Its two ends work it out alike.
struct Message {
  Rank from = 0;
  Rank to = 0;
  unsigned lane = 0;
  u64 stamp = 0;  ///< No other message of the job has this one.
  std::vector<u64> words{};
};

class Work {
 public:
  Work(const View& view, Checkpoints& checkpoints) : view_(view), checkpoints_(checkpoints) {}

  void run() {
    note_view();
    if (!restore()) return;
    for (const u64 first = step_; sums_[ends] == 0; ++step_) {
      if (sums_[notices] > 0 || (step_ % save_every == 0 && step_ != first)) save();
      exchange();
      advance();
      sleep_for(0.02);
    }
    print(fmt::format("result {} {}", step_ - 1, sums_[values]));
    const Error error = block_on([&](auto done) { checkpoints_.finish(std::move(done)); }).error;
    record("finish", R"("view":{},"code":"{}")", view_.number(), name_of(error.code));
    throw_if(error);
  }

 private:
  enum Sum : u8 { values, notices, ends };

  /// A few parts are far larger than the rest.
  static u64 words_of(PartId part) { return part % 8 == 0 ? 64 * kib : 1 + part * 100; }

  /// It changes only now and then, so that saves have unchanged blocks to leave out.
  [[nodiscard]] u64 slow_seed(PartId part) const { return (step_ + 10 * u64{part}) / 250; }

  static void print(const std::string& text) {
    log_line("{} {}", ::getpid(), text);
    record("printed", R"("text":"{} {}")", ::getpid(), text);
  }

  void note_view() const {
    std::vector<std::array<u32, 2>> members;
    for (const Rank rank : view_.members()) members.push_back({rank, view_.generation_of(rank)});
    record("view", R"("view":{},"members":{})", view_.number(), members);
  }

  bool restore() {
    std::vector<PartId> parts;
    const std::vector<Rank> owners = deal_parts(view_, part_count);
    for (PartId part = 0; part < part_count; ++part) {
      if (owners[part] == self_) parts.push_back(part);
    }
    const auto got =
        block_on<Restored>([&](auto then) { checkpoints_.restore(view_, parts, std::move(then)); });
    const bool is_saved = got.state == Restored::State::saved;
    step_ = got.step;
    for (const PartId part : parts) values_[part] = part;
    u64 whole_blocks = 0;
    for (const RestoredBlock& block : got.blocks) {
      const auto words = block.bytes.as<u64>();
      if (!is_whole(words, words_of(block.part))) continue;
      if (block.key == 0) values_[block.part] = words[0];
      whole_blocks += block.key == 0 || words[0] == slow_seed(block.part) ? 1 : 0;
    }
    const bool is_finished = got.state == Restored::State::finished;
    record("restore",
           R"("view":{},"code":"{}","step":{},"finished":{},"fell_back":{},"whole":{},"values":{})",
           view_.number(), name_of(got.error.code), step_, is_finished, got.has_fallen_back,
           whole_blocks == (is_saved ? 2 * parts.size() : 0), listed_values());
    throw_if(got.error);
    return !is_finished;
  }

  [[nodiscard]] std::string listed_values() const {
    std::vector<std::array<u64, 2>> pairs;
    for (const auto& [part, value] : values_) pairs.push_back({part, value});
    return fmt::format("{}", pairs);
  }

  void save() {
    std::list<std::vector<u64>> memory;
    std::vector<SavedBlock> blocks;
    for (const auto& [part, value] : values_) {
      for (const BlockKey key : {0, 1}) {
        memory.push_back(words_from(key == 0 ? value : slow_seed(part), words_of(part)));
        blocks.push_back({.part = part, .key = key, .bytes = memory.back()});
      }
    }
    const bool to_folder = has_both_levels && mix(step_) % 5 == 0;
    record("saving", R"("view":{},"step":{})", view_.number(), step_);
    const Error error =
        block_on([&](auto done) {
          checkpoints_.save(step_, blocks, std::move(done), {.to_folder = to_folder});
        }).error;
    const u64 in_folder = !error && to_folder ? step_ : checkpoints_.step_in_folder().value_or(0);
    record("save", R"("view":{},"step":{},"code":"{}","in_folder":{})", view_.number(), step_,
           name_of(error.code), in_folder);
    if (error.code != ErrorCode::save_skipped) throw_if(error);
  }

  /// A third go to the lowest member. They all have one tag, so any slip or swap shows in a stamp.
  [[nodiscard]] std::list<Message> own_messages() const {
    const auto members = view_.members();
    std::list<Message> own;
    for (u64 index = 0; index < messages_of_a_member * members.size(); ++index) {
      const u64 stamp = view_.number() << 40 | step_ << 16 | index;
      const u64 dice = mix(mix(stamp));
      Message message{.from = members[index % members.size()],
                      .to = members[dice % 3 == 0 ? 0 : (dice >> 8) % members.size()],
                      .lane = (dice >> 20) % 3 == 0 ? urgent_lane : 0,
                      .stamp = stamp};
      if (message.from == message.to || (message.from != self_ && message.to != self_)) continue;
      const bool is_tile = message.lane != urgent_lane && (dice >> 24) % 40 == 0;
      const u64 count = 1 + (dice >> 32) % (is_tile ? 256 * kib : 2 * kib);
      message.words = words_from(message.from == self_ ? stamp : 0, count);
      own.push_back(std::move(message));
    }
    return own;
  }

  void exchange() const {
    std::list<Message> messages = own_messages();
    const auto pending = std::make_shared<std::latch>(messages.size());
    const double posted = now();
    for (Message& message : messages) {
      const bool sends = message.from == self_;
      const auto note = [this, &message, sends, posted, pending](const Completion& done) {
        record(sends ? "send" : "receive",
               R"("view":{},"posted":{:.6f},"stamp":{},"code":"{}","undelivered":{},"holds":{})",
               view_.number(), posted, message.stamp, name_of(done.error.code),
               done.delivery == Delivery::not_delivered,
               is_whole(message.words, done.size / sizeof(u64)) ? message.words[0] : 0);
        pending->count_down();
      };
      const Channel lane = view_.channel(message.lane);
      sends ? lane.send(message.to, 0, message.words, note)
            : lane.receive(message.from, 0, message.words, note);
    }
    pending->wait();  // After a failure the sum fails too.
  }

  void advance() {
    sums_ = {0, view_.notice() ? 1U : 0U, std::filesystem::exists(records + "/end") ? 1U : 0U};
    for (const auto& [part, value] : values_) sums_[values] += value;
    const double posted = now();
    const Error error = block_on([&](auto done) {
                          view_.collectives().allreduce(sums_, Reduce::sum, std::move(done));
                        }).error;
    record("step", R"("view":{},"posted":{:.6f},"step":{},"code":"{}","sum":{})", view_.number(),
           posted, step_, name_of(error.code), sums_[values]);
    throw_if(error);
    for (auto& [part, value] : values_) value = value * (2 * part + 3) + sums_[values] / 7;
    if (step_ % 10 == 0) print(fmt::format("view {} step {}", view_.number(), step_));
  }

  const View& view_;
  Checkpoints& checkpoints_;
  const Rank self_ = view_.channel().rank();
  std::map<PartId, u64> values_;
  u64 step_ = 0;
  std::array<u64, 3> sums_{};
};

void run() {
  ThreadPool pool(2);
  const Node node = Node::join(Options::from_environment(), pool);
  record("joined", R"("run":{},"host":{},"rank":{},"generation":{})", text_setting("RUN"),
         text_setting("HOST"), node.rank(), node.generation());
  CheckpointOptions options{.subject = "campaign"};
  if (text_setting("LEVELS") != "memory") options.folder = records + "/saves";
  if (has_both_levels) options.folder_every = std::chrono::seconds(8);
  Checkpoints checkpoints(node, options);
  run_in_views(node, [&](const View& view) {
    view.channel(urgent_lane).make_urgent();
    Work(view, checkpoints).run();
  });
}

}  // namespace
}  // namespace landfall::scenario

int main() try { landfall::scenario::run(); } catch (const std::exception& failure) {
  landfall::scenario::log_line("{} ends: {}", ::getpid(), failure.what());
  return 1;
}
