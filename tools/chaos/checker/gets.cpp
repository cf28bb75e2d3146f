#include <fmt/format.h>

#include "chaos/checker/fence.hpp"

namespace landfall::chaos {
namespace {

struct Publication {
  Posted posted;
  Micros withdrawn_us = never;
};

absl::flat_hash_map<MessageId, Publication> publications_in(const Inquiry& inquiry) {
  absl::flat_hash_map<MessageId, Publication> publications;
  for (const Life& life : inquiry.history.lives) {
    absl::flat_hash_map<Tag, MessageId> current;
    for (const Operation& operation : life.operations) {
      if (operation.kind != Call::publish) continue;
      publications[operation.message] = {{&life, &operation}};
      if (const MessageId before = std::exchange(current[operation.tag], operation.message))
        publications[before].withdrawn_us = operation.posted_us;
    }
  }
  return publications;
}

}  // namespace

void check_gets(Inquiry& inquiry) {
  const auto publications = publications_in(inquiry);
  absl::flat_hash_map<std::pair<const Life*, const Life*>, Fence> fences;
  inquiry.for_each_operation([&](Posted get) {
    if (get->kind != Call::get || !get->ok()) return;
    const auto found = publications.find(get->message);
    if (found == publications.end())
      return inquiry.violation("right_message", get, "nobody published that block");
    const auto& [publish, withdrawn_us] = found->second;
    const auto breaks = [&, publish = publish](std::string_view rule, std::string_view account) {
      inquiry.violation(rule, get, fmt::format("{}: {}", account, inquiry.describe(publish)));
    };
    if (get->tag != tag_for_get(publish.life->rank, publish->tag) || get->size != publish->size)
      breaks("right_message", "the block has another owner, key or size");
    if (get->posted_us > withdrawn_us + inquiry.clock_error_us)
      breaks("fresh_block", "the block had been withdrawn before the get was posted");
    const Fence& fence =
        fences.try_emplace({get.life, publish.life}, inquiry, *get.life, *publish.life)
            .first->second;
    if (fence.rejects_at(get->ready_us)) breaks("old_incarnation", "its owner had been replaced");
  });
}

}  // namespace landfall::chaos
