#include "checkpoint/courier.hpp"

#include <future>

#include "bootstrap/secret.hpp"
#include "membership/relays.hpp"
#include "node/inner_posts.hpp"

namespace landfall::checkpoint {
namespace {

using namespace std::chrono_literals;
using wire::Verdict;

/// A question's tag is even, and its answer has this bit too.
constexpr Tag answer_bit = 1;
constexpr Clock::duration moment = 20ms;

}  // namespace

void Courier::serve_sessions(Answerer answerer) {
  auto handle = [self = shared_from_this(), answerer = std::move(answerer)](Message message) {
    const std::span<const std::byte> bytes = message.bytes();
    const Tag tag = message.tag();
    if ((tag & answer_bit) != 0) {
      return self->note({tag - answer_bit,
                         std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size())});
    }
    answerer(message.source(), bytes, [self, rank = message.source(), tag](std::string answer) {
      self->send_answer(rank, tag, std::move(answer));
    });
  };
  detail::subscribe(node_, {0, UINT64_MAX}, {}, std::move(handle), [](const Completion&) {},
                    {.is_inner = true});
}

/// A call's report comes after its answer. So one call brings a question, and a later one finds the
/// answer waiting.
void Courier::serve_calls(const Answerer& answerer, std::function<std::string()> list,
                          std::function<void(std::string_view)> warn) const {
  const auto last = std::make_shared<std::map<Rank, std::pair<Tag, std::string>>>();
  auto find = [last](Rank rank, Tag tag) -> std::optional<std::string> {
    const auto found = last->find(rank);
    if (found == last->end() || found->second.first != tag) return std::nullopt;
    return found->second.second;
  };
  auto take = [last, answerer](Rank rank, Tag tag, std::string_view question) {
    answerer(rank, std::as_bytes(std::span(question)), [=](std::string answer) {
      (*last)[rank] = {tag, std::move(answer)};
    });
  };
  node_.core().command(
      [find, take, list = std::move(list), warn = std::move(warn)](protocol::Engine& engine) {
        engine.sessions().serve_handovers({find, take, list, warn});
      });
}

void Courier::send(Rank rank, Tag tag, std::shared_ptr<const std::string> bytes,
                   Callback done) const {
  const ConstBuffer buffer(std::as_bytes(std::span(*bytes)));
  auto keep = [bytes = std::move(bytes), done = std::move(done)](Completion end) mutable {
    done(std::move(end));
  };
  detail::send(node_, rank, tag, {&buffer, 1}, std::move(keep), {}, {.is_inner = true});
}

void Courier::send_answer(Rank rank, Tag question, std::string answer) {
  {
    const std::scoped_lock lock(mutex_);
    ++unconfirmed_answers_;
  }
  send(rank, question + answer_bit, std::make_shared<std::string>(std::move(answer)),
       [self = shared_from_this()](const Completion&) {
         const std::scoped_lock lock(self->mutex_);
         if (--self->unconfirmed_answers_ == 0) self->has_changed_.notify_all();
       });
}

void Courier::note(Arrival arrival) {
  const std::scoped_lock lock(mutex_);
  arrivals_.push_back(std::move(arrival));
  has_changed_.notify_all();
}

Courier::Trip::Trip(std::shared_ptr<Courier> courier, std::map<Rank, std::uint32_t> members)
    : courier_(std::move(courier)),
      core_(courier_->node_.core()),
      members_(std::move(members)),
      rpc_(core_.views.secret),
      // No answer to an earlier trip or process may pass for one to this.
      next_tag_(bootstrap::random_value<Tag>() & ~answer_bit) {
  look_at_processes();
}

void Courier::Trip::look_at_processes() {
  std::packaged_task<std::map<Rank, Process>(protocol::Engine&)> look(
      [this](protocol::Engine& engine) {
        std::map<Rank, Process> processes;
        if (engine.sessions().end_cause()) return processes;
        for (const protocol::Peer& peer : engine.peers().look_at_all()) {
          // A replacement's `join` may have returned before it has introduced itself here.
          const wire::Member& newest = engine.sessions().newest_process_of(peer);
          if (newest.life != peer.member.life) {
            if (!newest.is_vacancy()) processes[peer.rank()] = {newest};
            continue;
          }
          if (peer.member.is_vacancy() || peer.has_left) continue;
          const auto met = members_.find(peer.rank());
          const bool has_met = met != members_.end() && met->second == peer.member.generation;
          processes[peer.rank()] = {peer.member, peer.is_live() && has_met ? peer.session : 0,
                                    peer.is_suspected()};
        }
        return processes;
      });
  auto found = look.get_future();
  core_.command(std::move(look));
  processes_ = found.get();
  looked_at_ = age_;
}

void Courier::Trip::ask(const Process& process, std::string question, Handler handler) {
  const Tag tag = next_tag_ += 2;
  const auto bytes = std::make_shared<const std::string>(std::move(question));
  questions_.emplace(tag, Question{process, bytes, std::move(handler), age_});
  if (process.session == 0) return;
  courier_->send(process.member.rank, tag, bytes, [courier = courier_, tag](const Completion& end) {
    if (end.error.code == ErrorCode::peer_left) return courier->note({tag, ""});
    if (!end.ok()) courier->note({tag, std::nullopt});
  });
}

void Courier::Trip::wait() {
  // The loop of calls does not wake for what comes by a session.
  std::size_t calls = 0;
  Clock::duration wake_at = age_ + moment;
  for (const auto& [tag, question] : questions_) {
    calls += question.to.session == 0 ? 1 : 0;
    wake_at = std::min(wake_at, question.to.session == 0 ? question.call_at
                                                         : age_ + 1ms + (age_ - question.asked_at));
  }
  if (calls > 0) {
    rpc_.wait(Clock::now() + (wake_at - age_));
  } else {
    std::unique_lock lock(courier_->mutex_);
    courier_->has_changed_.wait_for(lock, moment, [this] { return !courier_->arrivals_.empty(); });
  }
  const Clock::time_point now = Clock::now();
  age_ += std::min<Clock::duration>(now - std::exchange(counted_at_, now), timeout() / 10);
  // First, since a process that has gone may have answered before it went.
  if (age_ - looked_at_ >= std::min<Clock::duration>(moment + core_.size * 1ms, 500ms))
    look_at_processes();

  std::unique_lock lock(courier_->mutex_);
  std::vector<Arrival> arrivals = std::exchange(courier_->arrivals_, {});
  lock.unlock();
  for (auto& [tag, answer] : arrivals) {
    if (answer) {
      settle(tag, std::move(answer));
    } else if (const auto found = questions_.find(tag); found != questions_.end()) {
      found->second.to.session = 0;
    }
  }

  std::vector<Arrival> failed;
  for (auto& [tag, question] : questions_) {
    const auto holder = processes_.find(question.to.member.rank);
    const bool is_gone =
        holder == processes_.end() || holder->second.member.life != question.to.member.life;
    if (is_gone || holder->second.session != question.to.session) question.to.session = 0;
    if (question.to.session != 0) continue;
    if (is_gone || age_ - question.asked_at >= timeout()) {
      failed.emplace_back(tag, is_gone ? std::optional("") : std::nullopt);
    } else if (age_ >= question.call_at) {
      call(tag, question);
    }
  }
  for (const auto& [tag, answer] : failed) settle(tag, answer);
}

void Courier::Trip::call(Tag tag, Question& question) {
  const wire::Member& target = question.to.member;
  const bool encloses = age_ >= question.enclose_at;
  question.call_at = Clock::duration::max();
  const auto relay_at = [&](Rank rank) -> std::optional<wire::Member> {
    const auto found = processes_.find(rank);
    if (rank == target.rank || found == processes_.end() || found->second.is_suspected) return {};
    return found->second.member;
  };
  rpc_.call_member(
      target,
      {{.sender = self(),
        .target_life = target.life,
        .session = tag,
        .target_rank = target.rank,
        .job_size = core_.size,
        .purpose = wire::Purpose::handover},
       encloses ? *question.bytes : ""},
      timeout() / 2,
      [=, this](bootstrap::Outcome& outcome) { take_outcome(tag, encloses, outcome); },
      membership::Relays::choose(self(), core_.size, relay_at).members);
}

void Courier::Trip::take_outcome(Tag tag, bool was_enclosed, bootstrap::Outcome& outcome) {
  const auto found = questions_.find(tag);
  if (found == questions_.end()) return;
  Question& question = found->second;
  if (outcome.is(Verdict::running)) return settle(tag, std::move(outcome.message.report));
  const bool is_joining = outcome.is(Verdict::joining) &&
                          outcome.message.greeting.sender.life == question.to.member.life;
  // A refused call proves nothing, since a firewall refuses too.
  const bool may_answer = outcome.result != bootstrap::Result::answered ||
                          outcome.is(Verdict::accepted) || outcome.is(Verdict::not_yet) ||
                          is_joining;
  if (!may_answer) return settle(tag, "");
  if (was_enclosed && outcome.is(Verdict::accepted)) question.enclose_at = age_ + timeout() / 3;
  question.call_at = age_ + question.pause;
  question.pause = std::min<Clock::duration>(2 * question.pause + 1ms, 250ms);
}

void Courier::Trip::settle(Tag tag, std::optional<std::string> answer) {
  if (const auto entry = questions_.extract(tag)) entry.mapped().handler(std::move(answer));
}

void Courier::Trip::await_own_answers() {
  std::unique_lock lock(courier_->mutex_);
  courier_->has_changed_.wait_for(lock, std::clamp<Clock::duration>(timeout() - age_, moment, 2s),
                                  [this] { return courier_->unconfirmed_answers_ == 0; });
}

}  // namespace landfall::checkpoint
