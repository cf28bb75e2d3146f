#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <algorithm>

#include "chaos/checker/fence.hpp"
#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

class DeliveryCheck {
 public:
  explicit DeliveryCheck(Inquiry& inquiry) : inquiry_(inquiry) {}

  void run() {
    inquiry_.for_each_operation([&](Posted posted) {
      Micros& last_us = last_callback_us_[posted.life];
      if (posted->done()) last_us = std::max(last_us, posted->ready_us);
    });
    inquiry_.for_each_operation([&](Posted posted) {
      if (posted->kind == Call::receive && posted->ok()) pair_up(posted);
    });
    for (const auto& [message, send] : inquiry_.sends) {
      if (send->ok() && !receives_.contains(message) && !died_with_callback_queued(send)) {
        inquiry_.violation("no_false_success", send, "no receive succeeded with it");
      }
    }
  }

 private:
  void pair_up(Posted receive) {
    const auto send = inquiry_.sends.find(receive->message);
    const auto [first, is_first] = receives_.emplace(receive->message, receive);
    if (send == inquiry_.sends.end()) {
      inquiry_.violation("right_message", receive, "nobody sent this message");
    } else if (!is_first) {
      inquiry_.violation("at_most_once", receive, "so did " + inquiry_.describe(first->second));
    } else {
      check_pair(send->second, receive);
    }
  }

  /// A killed receiver may have had the completion in its queue, behind all that it recorded.
  [[nodiscard]] bool died_with_callback_queued(Posted send) const {
    return std::ranges::any_of(inquiry_.history.lives, [&](const Life& life) {
      const auto last = last_callback_us_.find(&life);
      return has(send->peers, life.rank) && life.first(Happening::closed) == nullptr &&
             life.time_of(Happening::started) <= send->ready_us &&
             send->posted_us <= inquiry_.timeline.killed_us(life) + second &&
             (last == last_callback_us_.end() ||
              last->second <= send->ready_us + inquiry_.clock_error_us);
    });
  }

  void check_pair(Posted send, Posted receive) {
    const auto report = [&](std::string_view rule, std::string_view account) {
      inquiry_.violation(rule, send, fmt::format("{}: {}", account, inquiry_.describe(receive)));
    };
    if (!has(send->peers, receive.life->rank) || receive->peer != send.life->rank ||
        send->channel != receive->channel || send->tag != receive->tag ||
        send->size != receive->size ||
        receive->ready_us + inquiry_.clock_error_us < send->posted_us) {
      report("right_message", "it went to a receive that does not match it");
    }
    if (send->done() && send->delivery == Delivery::not_delivered) {
      report("not_delivered", "it was delivered after all");
    }
    if (send->ok() && send->ready_us + inquiry_.clock_error_us < receive->ready_us) {
      report("no_false_success", "it succeeded before its receive did");
    }
    if (outlived_its_session(send, receive))
      report("fresh_session", "it arrived in a later session");
    if (outlived_a_source(send, receive))
      report("sticky_failure", "it went to a receive that had lost one of its sources by then");
    // A send may report late, behind an earlier one. What counts is when the message was taken.
    if (had_to_reject(*receive.life, *send.life, receive->ready_us) ||
        (send->ok() &&
         had_to_reject(*send.life, *receive.life, receive->ready_us - inquiry_.clock_error_us))) {
      report("old_incarnation", "one end had been replaced by then");
    }
  }

  /// The send had failed, and then the receiver readmitted its sender before the message came.
  [[nodiscard]] bool outlived_its_session(Posted send, Posted receive) const {
    if (!send->done() || send->ok()) return false;
    bool lost_since = false;
    for (const Note& note : receive.life->notes) {
      if (note.peer != send.life->rank || note.order > receive->order) continue;
      lost_since |=
          note.kind == Happening::lost && note.at_us > send->posted_us + inquiry_.clock_error_us;
      if (lost_since && note.kind == Happening::readmitted &&
          note.at_us > send->ready_us + inquiry_.clock_error_us) {
        return true;
      }
    }
    return false;
  }

  /// A loss fails each unmatched receive that names the peer, and nothing matches an unsent
  /// message.
  [[nodiscard]] bool outlived_a_source(Posted send, Posted receive) const {
    const Micros unsent_until_us = send->posted_us - inquiry_.clock_error_us;
    return receive->posted_us < unsent_until_us &&
           std::ranges::any_of(receive.life->notes, [&](const Note& note) {
             return note.kind == Happening::lost && has(receive->peers, note.peer) &&
                    receive->posted_us < note.at_us && note.at_us < unsent_until_us;
           });
  }

  [[nodiscard]] bool had_to_reject(const Life& life, const Life& other, Micros at_us) {
    const auto [known, is_new] = fences_.try_emplace({&life, &other}, inquiry_, life, other);
    return known->second.rejects_at(at_us);
  }

  Inquiry& inquiry_;
  absl::flat_hash_map<MessageId, Posted> receives_;
  absl::flat_hash_map<const Life*, Micros> last_callback_us_;
  absl::flat_hash_map<std::pair<const Life*, const Life*>, Fence> fences_;
};

}  // namespace

void check_delivery(Inquiry& inquiry) { DeliveryCheck(inquiry).run(); }

}  // namespace landfall::chaos
