#include "launch/output/remote_output.hpp"

#include <fmt/format.h>
#include <future>

namespace landfall::launch {
namespace {

using Kind = Message::Kind;

}  // namespace

void RemoteOutput::take_over(const Notebook& kept, std::function<bool()> has_joined,
                             bool has_results) {
  is_lasting_ = true;
  if (bool lacks = false; kept.get("lacks results", lacks)) lacks_results_ = lacks;
  if (!agents_.setup().is_detached()) return;
  copies_.emplace(agents_, kept, std::move(has_joined), [this, has_results] {
    say("some of the earlier output was only on hosts that are lost");
    // Nothing makes a rank's results again once it has succeeded.
    if (has_results) lacks_results_ = true;
  });
}

void RemoteOutput::remember(Notebook& notebook) const {
  notebook.put("lacks results", lacks_results_.load());
  if (copies_) copies_->remember(notebook);
}

void RemoteOutput::hand_over() {
  is_handing_over_ = true;
  drain_and_copy();
  agents_.await_confirmations();
}

bool RemoteOutput::has_failed() const {
  return is_lasting_ && !drops_output_ &&
         (std::ferror(stdout) != 0 || std::ferror(stderr) != 0 ||
          (copies_ && copies_->has_failed()));
}

void RemoteOutput::drop_the_rest() {
  drops_output_ = true;
  for (auto& then : std::exchange(unconfirmed_, {})) after_copying(std::move(then));
}

void RemoteOutput::after_copying(std::function<void()> then) {
  if (has_failed()) return unconfirmed_.push_back(std::move(then));
  copies_ ? copies_->after_copying(std::move(then)) : then();
}

void RemoteOutput::after_printing(const std::function<void()>& then) {
  printers_[0].print({}, [this, then] {
    printers_[1].print({}, [this, then] {
      const std::scoped_lock lock(agents_.mutex());
      after_copying(then);
    });
  });
}

void RemoteOutput::drain() {
  for (Printer& printer : printers_) printer.drain();
}

void RemoteOutput::drain_and_copy() {
  drain();
  if (!copies_) return;
  std::promise<void> copied;
  std::unique_lock lock(agents_.mutex());
  copies_->after_copying([&] { copied.set_value(); }, /*is_final=*/true);
  lock.unlock();
  copied.get_future().wait();
  lock.lock();
}

int RemoteOutput::conclude(int status, bool is_final) {
  if (is_lasting_) drain_and_copy();
  if (status != 0 || !is_final) return status;
  drain();
  if (!lacks_results_ && std::ferror(stdout) == 0 && std::ferror(stderr) == 0) return 0;
  say("not all of the output could be written");
  if (is_lasting_) drain_and_copy();
  return EXIT_FAILURE;
}

void RemoteOutput::send_status(int status) {
  if (copies_) copies_->send_status(status);
}

bool RemoteOutput::may_finish(const membership::Job& stage,
                              const std::function<bool(Rank)>& may_print) {
  const auto [entry, is_new] = flushes_.try_emplace({stage.stage(), stage.view().number});
  Flush& flush = entry->second;
  if (!is_new) return flush.awaited.empty();
  flush.number = flushes_.size();
  agents_.send_to_all({.kind = Kind::flush, .number = flush.number});
  for (const wire::Member& member : stage.view().places) {
    if (!member.is_vacancy() && may_print(member.rank)) flush.awaited.insert(member.rank);
  }
  return flush.awaited.empty();
}

void RemoteOutput::excuse(Rank rank) {
  for (auto& [view, flush] : flushes_) flush.awaited.erase(rank);
}

void RemoteOutput::take(Place place, const Message& message, const std::set<Rank>& running) {
  if (message.kind == Kind::output && message.stream < printers_.size() && !is_handing_over_)
    print(place, message);
  if (message.kind != Kind::flush) return;
  for (auto& [view, flush] : flushes_) {
    if (flush.number > message.number) continue;
    for (const Rank rank : running) flush.awaited.erase(rank);
  }
}

void RemoteOutput::end_lines_of(Place place) {
  for (auto& [stream, lines] : std::exchange(lines_[place], {}))
    printers_.at(std::get<2>(stream)).print(lines.add({}).text);
}

void RemoteOutput::print(Place place, const Message& output) {
  auto& all = lines_[place];
  const auto lines = all.try_emplace({output.rank, output.process, output.stream},
                                     fmt::format("[{}] ", output.rank))
                         .first;
  Lines::Batch batch = lines->second.add(output.text);
  if (output.text.empty()) all.erase(lines);
  Message answer{Kind::room, output.rank, output.process, output.stream, output.text.size()};
  printers_.at(output.stream)
      .print(std::move(batch.text), [this, place, answer, wants_receipt = batch.wants_receipt] {
        const bool is_written =
            wants_receipt && is_all_written(answer.stream == 0 ? stdout : stderr);
        const std::scoped_lock lock(agents_.mutex());
        after_copying([=, this] {
          if (wants_receipt) {
            agents_.send(place, {Kind::receipt, answer.rank, answer.process, answer.stream,
                                 is_written ? 1U : 0U});
          }
          agents_.send(place, answer);
        });
      });
}

}  // namespace landfall::launch
