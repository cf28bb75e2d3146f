#include "launch/takeover/council.hpp"

#include <algorithm>
#include <csignal>

#include "launch/base/hosts_text.hpp"

namespace landfall::launch {

using namespace std::chrono_literals;
using Kind = Message::Kind;

/// It shows only entries that are settled. And it answers only while half of the job follows, since
/// the keeper gives leases on what it has read.
class Council::Log final : public membership::Storage {
 public:
  Log(Council& council, const std::vector<membership::Entry>& entries) : council_(council) {
    for (const membership::Entry& entry : entries) add(entry);
  }

  std::vector<membership::Entry> read(std::uint64_t from) override {
    while (!council_.is_followed_ && !council_.is_closed_) std::this_thread::sleep_for(5ms);
    return settled_->read(from);
  }

  void offer(std::uint64_t index, const membership::Entry& entry) override {
    const std::scoped_lock writing(council_.writing_);
    if (index != length_) return;
    std::unique_lock lock(council_.agents_.mutex());
    Record record = council_.ledger_.next({}, {});
    record.entries = encode(entry);
    council_.enter(record, lock);
    add(entry);
    // The hosts of ranks that come need their votes before the job depends on them.
    if (entry.kind == membership::Entry::Kind::plan) ::kill(::getpid(), SIGCHLD);
  }

  [[nodiscard]] bool takes_summaries() const override { return true; }

 private:
  void add(const membership::Entry& entry) {
    settled_->offer(length_, entry);
    length_ += entry.indices();
  }

  Council& council_;
  std::shared_ptr<membership::Storage> settled_ = membership::storage_for_keeper({});
  std::uint64_t length_ = 0;
};

Council::Council(Agents& agents, Ledger ledger, std::function<void()> before_leaving)
    : agents_(agents), ledger_(std::move(ledger)), before_leaving_(std::move(before_leaving)) {
  ledger_.apply(ledger_.opening_of(agents_.term()));
  agents_.observe(*this);
}

std::shared_ptr<membership::Storage> Council::open() {
  const std::scoped_lock writing(writing_);
  std::unique_lock lock(agents_.mutex());
  enter({}, lock);
  return std::make_shared<Log>(*this, ledger_.entries());
}

void Council::close() {
  const std::scoped_lock lock(agents_.mutex());
  is_closed_ = true;
  news_.notify_all();
}

/// A large job's ledger is large too, so it must not be on its way to all agents at once.
void Council::send_more() {
  constexpr std::size_t most_bytes_on_their_way = 16 << 20;
  // Until there are voters, nobody could do anything with it.
  while (!behind_.empty() && bytes_on_their_way_ < most_bytes_on_their_way &&
         !ledger_.voters().empty()) {
    const Place place = behind_.extract(behind_.begin()).value();
    Follower& follower = followers_.at(place);
    if (!agents_.has_arrived(place) || follower.awaited > 0) continue;
    const auto [messages, is_new] = messages_after_.try_emplace(follower.position);
    for (const Record& record :
         is_new ? ledger_.records_after(follower.position) : std::vector<Record>{})
      messages->second.push_back(
          {.kind = Kind::record, .number = Calendar::reading(), .text = wire::pack(record)});
    for (const Message& message : messages->second) {
      agents_.send(place, message);
      ++follower.awaited;
      follower.bytes += message.text.size();
    }
    bytes_on_their_way_ += follower.bytes;
  }
}

/// With no record, it waits for the last one.
void Council::enter(const Record& record, std::unique_lock<std::mutex>& lock) {
  const auto require_open = [this] {
    if (is_closed_) throw membership::KeeperUnreachable("the job has ended");
  };
  require_open();
  if (record.at > ledger_.position()) {
    ledger_.apply(record);
    messages_after_.clear();
    for (const auto& [place, follower] : followers_) behind_.insert(behind_.end(), place);
    send_more();
  }
  const auto has_it = [this](Place place, const Voter& voter) {
    const Follower* const follower = follower_of(place, voter);
    return follower != nullptr && follower->position == ledger_.position();
  };
  news_.wait(lock, [&] { return is_closed_ || ledger_.has_half(has_it); });
  require_open();
  // Until the agents know that a change is settled, an election needs the earlier voters too.
  if (!ledger_.earlier().empty()) enter(ledger_.next({}, {}), lock);
}

const Council::Follower* Council::follower_of(Place place, const Voter& voter) const {
  const auto found = followers_.find(place);
  return found != followers_.end() && found->second.life == voter.life ? &found->second : nullptr;
}

bool Council::is_heard(Place place, const Voter& voter) const {
  return follower_of(place, voter) != nullptr && agents_.is_heard(place);
}

/// Until every rank's agent has come, any of them may yet be started again. No rank gets through
/// `join` before that, and the job ends with this supervisor.
Voters Council::voters_for(const std::vector<Stake>& stakes) const {
  Voters voters;
  for (Place place = 0; place < stakes.size(); ++place) {
    const std::optional<Hello>& hello = agents_.hello_of(place);
    if (!hello && stakes[place].ranks > 0 && ledger_.voters().empty()) return {};
    Voter& voter = voters[place];
    if (!hello) continue;
    const Follower* const follower = follower_of(place, {hello->life});
    if (follower != nullptr && follower->is_resigning && place != agents_.setup().place) continue;
    voter = {hello->life, agents_.setup().names.at(place), static_cast<std::uint16_t>(hello->port),
             stakes[place].ranks, stakes[place].is_going};
    // An agent that is only recalled has yet to name its address.
    const auto before = ledger_.voters().find(place);
    if (hello->address != bootstrap::Address{}) {
      voter.address = as_host(hello->address);
    } else if (before != ledger_.voters().end() && before->second.life == hello->life) {
      voter.address = before->second.address;
    }
  }
  return voters;
}

bool Council::has_an_heir() const {
  return ledger_.has_most(std::bind_front(&Council::is_heard, this)) &&
         std::ranges::any_of(ledger_.voters(), [&](const auto& each) {
           return !each.second.is_going && agents_.is_heard(each.first);
         });
}

/// The ledger is settled, and has no earlier voters. So no election will miss these.
void Council::let_the_dropped_go() {
  for (auto& [place, follower] : followers_) {
    if (!follower.is_resigning || ledger_.voters().contains(place)) continue;
    if (agents_.life_of(place) == follower.life && !std::exchange(follower.is_dropped, true))
      agents_.send(place, {Kind::dropped});
  }
}

bool Council::save(Notebook notebook, const Scribe& scribe) {
  std::unique_lock writing(writing_);
  std::unique_lock lock(agents_.mutex());
  const std::vector<Stake> stakes = scribe(notebook);
  agents_.remember(notebook);
  const Record record = ledger_.next(notebook.pages, voters_for(stakes));
  if (!record.pages.empty() || !record.voters.empty()) enter(record, lock);
  agents_.release_orders();
  let_the_dropped_go();
  if (!stakes.at(agents_.setup().place).is_going) return true;
  const auto stays = [](const auto& each) { return !each.second.is_going; };
  if (!has_an_heir()) return std::ranges::any_of(ledger_.voters(), stays);
  lock.unlock();
  before_leaving_();
  std::_Exit(no_connection);
}

void Council::on_arrival(Place place, const Hello& hello) {
  followers_[place] = {hello.life, hello.position};
  behind_.insert(place);
  send_more();
  news_.notify_all();
}

void Council::on_message(Place place, const Message& message) {
  if (message.kind == Kind::resigning || message.kind == Kind::resigned) {
    followers_[place].is_resigning = true;
    ::kill(::getpid(), SIGCHLD);  // The supervisor's next look drops it.
  }
  if (message.kind != Kind::recorded) return;
  Follower& follower = followers_[place];
  follower.position = wire::unpack<Position>(message.text).value_or(follower.position);
  if (--follower.awaited == 0) {
    bytes_on_their_way_ -= std::min(bytes_on_their_way_, std::exchange(follower.bytes, 0));
    behind_.insert(place);
    send_more();
  }
  news_.notify_all();
}

void Council::on_tick(Clock::duration /*since_last*/) {
  // Those that are slow or lost must not hold up the rest for long.
  bytes_on_their_way_ /= 2;
  send_more();
  is_followed_ = ledger_.has_half(std::bind_front(&Council::is_heard, this));
  agents_.set_followed(is_followed_);
}

}  // namespace landfall::launch
