#include "launch/output/remote_output.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace landfall::launch {
namespace {

using Kind = Message::Kind;

/// The keeper waits meanwhile. What takes longer comes again from the agents, perhaps twice.
constexpr std::chrono::seconds time_to_hand_over{2};

}  // namespace

/// The printers and the copies call each other.
RemoteOutput::~RemoteOutput() {
  for (Printer& printer : printers_) printer.drain();
  copies_.reset();
}

void RemoteOutput::take_over(const Notebook& kept, std::function<bool()> has_joined) {
  is_lasting_ = true;
  if (bool lacks = false; kept.get("lacks results", lacks)) lacks_results_ = lacks;
  if (!agents_.setup().is_detached()) return;
  copies_.emplace(agents_, kept, std::move(has_joined), std::bind_front(&RemoteOutput::say, this));
}

void RemoteOutput::remember(Notebook& notebook) const {
  notebook.put("lacks results", lacks_results_.load());
  if (copies_) copies_->remember(notebook);
}

void RemoteOutput::hand_over() {
  is_handing_over_ = true;
  secure(Wait::lines).wait_for(time_to_hand_over);
  agents_.await_confirmations();
}

bool RemoteOutput::has_failed() const {
  return is_lasting_ && !drops_output_ &&
         (has_failed_to_write() || (copies_ && copies_->has_failed()));
}

bool RemoteOutput::lacks_any() const {
  return lacks_results_ || has_failed_to_write() || (copies_ && copies_->is_any_lost());
}

void RemoteOutput::drop_the_rest() {
  drops_output_ = true;
  for (auto& then : std::exchange(unconfirmed_, {})) after_copying(std::move(then), Wait::result);
}

void RemoteOutput::after_syncing(const std::function<void()>& then) {
  printers_[0].print_and_sync({}, [this, then] {
    printers_[1].print_and_sync({}, [this, then] {
      const std::scoped_lock lock(agents_.mutex());
      then();
    });
  });
}

/// The file may be found wanting until the copies have been made of it.
void RemoteOutput::after_copying(std::function<void()> then, Wait wait) {
  auto confirm = [this, then = std::move(then)] {
    has_failed() ? unconfirmed_.push_back(then) : then();
  };
  copies_ ? copies_->after_copying(std::move(confirm), wait) : confirm();
}

void RemoteOutput::after_printing(const std::function<void()>& then) {
  after_syncing([this, then] { after_copying(then, Wait::result); });
}

std::future<void> RemoteOutput::secure(Wait wait) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> result = done->get_future();
  const auto end = [done] { done->set_value(); };
  after_syncing([this, wait, end] { copies_ ? copies_->after_copying(end, wait) : end(); });
  return result;
}

int RemoteOutput::conclude(int status) {
  if (status != 0 && !is_lasting_) return status;
  secure(status == 0 ? Wait::success : Wait::failure).wait();
  std::unique_lock lock(agents_.mutex());
  if (status == 0) write_off_debts();
  if (status != 0 || !lacks_any()) return status;
  lock.unlock();
  say("not all of the output could be written");
  secure(Wait::failure).wait();
  return EXIT_FAILURE;
}

void RemoteOutput::send_status(int status) {
  if (copies_) copies_->send_status(status);
}

bool RemoteOutput::may_finish(const FinishingView& view, const std::set<Place>& places) {
  using enum Flush::Step;
  Flush& flush = flushes_.try_emplace(view, Flush{flushes_.size() + 1}).first->second;
  if (flush.step == gathering) gather(flush, places);
  if (flush.step != written || has_failed()) return flush.step == cleared;
  if (lacks_any()) has_refused_ = true;
  if (!has_refused_ && (!copies_ || copies_->stays_safe())) flush.step = cleared;
  return flush.step == cleared;
}

void RemoteOutput::gather(Flush& flush, const std::set<Place>& places) {
  bool have_all_answered = true;
  for (const Place place : places) {
    const auto [asked, is_new] = flush.has_answered.try_emplace(place, false);
    if (is_new) agents_.send(place, {.kind = Kind::flush, .number = flush.number});
    have_all_answered = have_all_answered && asked->second;
  }
  if (!have_all_answered) return;
  write_off_debts();
  for (const auto& [place, streams] : lines_) {
    for (const auto& [stream, lines] : streams) {
      if (std::get<2>(stream) == 0) errors().print(lines.quote_unfinished());
    }
  }
  flush.step = Flush::Step::writing;
  after_printing([&flush] { flush.step = Flush::Step::written; });
}

/// In a lasting job, agents keep what cannot be written for the next supervisor.
void RemoteOutput::answer(Place place, const Message& request) {
  const auto lines = lines_[place].find({request.rank, request.process, 0});
  if (lines != lines_[place].end()) errors().print(lines->second.quote_unfinished());
  printers_[0].print({}, [this, place, request] {
    if (!is_lasting_ && !has_room_for_more(stdout)) has_refused_ = true;
    after_printing([this, place, request] {
      if (lacks_any()) has_refused_ = true;
      if (!has_refused_) agents_.send(place, request);
    });
  });
}

void RemoteOutput::set_draining(std::set<Place> places) {
  if (copies_) copies_->set_draining(std::move(places));
}

bool RemoteOutput::can_do_without(Place place) const {
  const auto unended = unended_.find(place);
  if (unended != unended_.end() && !unended->second.empty() && agents_.is_present(place))
    return false;
  // Any other job ends with the supervisor's host, so what has come here is as safe as it can be.
  if (!is_lasting_) return true;
  const auto unanswered = unanswered_.find(place);
  return (unanswered == unanswered_.end() || unanswered->second == 0) &&
         (!copies_ || copies_->can_do_without(place));
}

void RemoteOutput::take(Place place, const Message& message) {
  if (message.kind == Kind::output && message.stream < printers_.size() && !is_handing_over_)
    print(place, message);
  if (message.kind == Kind::debt && !is_handing_over_) {
    debts_[place][{message.rank, message.process, message.stream}] = message.number;
    agents_.send(place, message);
  }
  if (message.kind == Kind::gate && !is_handing_over_) answer(place, message);
  if (message.kind == Kind::ended) {
    std::erase_if(unended_[place], [&](const auto& each) {
      return each.first == message.rank && each.second <= message.process;
    });
  }
  if (message.kind != Kind::flush) return;
  for (auto& [view, flush] : flushes_) {
    if (flush.number == message.number) flush.has_answered[place] = true;
  }
}

void RemoteOutput::write_off_debts_of(Place place) {
  for (const auto& [stream, bytes] : std::exchange(debts_[place], {})) {
    if (bytes == 0) continue;
    lacks_results_ = true;
    say(
        fmt::format("the output was held up, and {} bytes that rank {} printed before a save are "
                    "lost with its host",
                    bytes, std::get<0>(stream)));
  }
}

/// Every agent that is heard has sent all by now. The job may end before the rest count as lost.
void RemoteOutput::write_off_debts() {
  for (const auto& [place, debts] : debts_) write_off_debts_of(place);
}

void RemoteOutput::end_lines_of(Place place) {
  unended_.erase(place);
  write_off_debts_of(place);
  // The question is lost with the link, so the next agent there is asked anew.
  for (auto& [view, flush] : flushes_) flush.has_answered.erase(place);
  for (auto& [stream, lines] : std::exchange(lines_[place], {}))
    printers_.at(std::get<2>(stream)).print(lines.add({}));
}

void RemoteOutput::print(Place place, const Message& output) {
  auto& all = lines_[place];
  const std::tuple key(output.rank, output.process, output.stream);
  auto lines = all.find(key);
  if (lines == all.end()) lines = all.emplace(key, label_of(output.rank, place)).first;
  std::string text = lines->second.add(output.text);
  if (output.text.empty()) all.erase(lines);
  if (const auto debt = debts_[place].find(key); debt != debts_[place].end())
    debt->second -= std::min<std::uint64_t>(debt->second, output.text.size());
  if (output.text.empty()) debts_[place].erase(key);
  ++unanswered_[place];
  const Message room{Kind::room, output.rank, output.process, output.stream, output.text.size()};
  auto then = [this, place, room] {
    const std::scoped_lock lock(agents_.mutex());
    after_copying(
        [this, place, room] {
          --unanswered_[place];
          agents_.send(place, room);
        },
        Wait::lines);
  };
  // Only in a lasting job do agents keep their lines until this answer. The copies' thread syncs
  // before it copies.
  Printer& printer = printers_.at(output.stream);
  is_lasting_ && !copies_ ? printer.print_and_sync(std::move(text), std::move(then))
                          : printer.print(std::move(text), std::move(then));
}

}  // namespace landfall::launch
