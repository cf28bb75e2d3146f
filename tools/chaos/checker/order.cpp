#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

#include "chaos/checker/inquiry.hpp"

namespace landfall::chaos {
namespace {

using Lane = std::tuple<RankSet, ChannelId, Tag>;

/// Such a send ends ahead of earlier ones by design.
bool may_overtake(const Operation& send) {
  return send.done() && send.code != ErrorCode::ok && send.code != ErrorCode::too_large &&
         send.code != ErrorCode::rejected;
}

void check_sender(Inquiry& inquiry, const Life& life) {
  absl::flat_hash_map<Lane, const Operation*> finished_last;
  const auto place = [](const Operation& send) { return send.done() ? send.order : ~0U; };
  for (const Operation& send : life.operations) {
    if (send.kind != Call::send) continue;
    const Operation*& last = finished_last[{send.peers, send.channel, send.tag}];
    if (last == nullptr || place(send) >= place(*last)) {
      last = &send;
    } else if (!may_overtake(send) && !(last->done() && last->code == ErrorCode::cancelled)) {
      inquiry.violation("send_order", {&life, &send},
                        "it overtook " + inquiry.describe({&life, last}));
    }
  }
}

void check_receiver(Inquiry& inquiry, const Life& life,
                    const absl::flat_hash_map<MessageId, Posted>& sends) {
  std::vector<const Operation*> receives;
  for (const Operation& operation : life.operations) {
    if (operation.kind == Call::receive && operation.ok()) receives.push_back(&operation);
  }
  std::ranges::sort(receives, {}, &Operation::order);
  absl::flat_hash_map<std::pair<const Life*, Lane>, Posted> sent_last;
  for (const Operation* receive : receives) {
    const auto found = sends.find(receive->message);
    if (found == sends.end()) continue;
    const Posted send = found->second;
    Posted& last = sent_last[{send.life, {send->peers, send->channel, send->tag}}];
    if (last.life != nullptr && last.operation > send.operation) {
      inquiry.violation("receive_order", {&life, receive},
                        "it came after the message of a later send, " + inquiry.describe(last));
    }
    last = send;
  }
}

}  // namespace

void check_order(Inquiry& inquiry) {
  for (const Life& life : inquiry.history.lives) {
    check_sender(inquiry, life);
    check_receiver(inquiry, life, inquiry.sends);
  }
}

}  // namespace landfall::chaos
