// The first and last stages of a get: asking the owners, and completing.

#include "store/gets.hpp"

#include <fmt/format.h>

namespace landfall::store {
namespace {

/// These keep each step short, and let all gets fail in time.
constexpr std::size_t most_blocks_in_a_get = 1U << 16;
constexpr std::size_t most_pending_blocks = max_pending_operations / 4;

}  // namespace

Completion failure_of_get(BlockName block, const Error& cause) {
  const std::string get = fmt::format("get of key {} from rank {}", block.key, block.owner);
  return {.error = restated_for(get, cause),
          .peer = block.owner,
          .tag = block.key,
          .delivery = Delivery::not_delivered};
}

Gets::Gets(Host& host, Peers& peers, const Uploads& uploads, Downloads& downloads)
    : host_(host),
      peers_(peers),
      uploads_(uploads),
      downloads_(downloads),
      cache_([this](const Edition& edition) { downloads_.drop(edition); },
             [this] { review_line_later(); }) {
  peers_.set_ask_check([this](Rank owner, const Ask& ask) { return is_unanswered(owner, ask); });
}

void Gets::start(GetId id, std::span<const BlockName> blocks, std::int32_t priority,
                 Store::GetAllCallback done, std::uint64_t sent_ask) {
  if (blocks.size() > most_blocks_in_a_get) {
    const std::string cause =
        fmt::format("it names {} blocks, and the limit is {}", blocks.size(), most_blocks_in_a_get);
    return done(failure_of_get(blocks.front(), {ErrorCode::too_large, cause}), {});
  }
  if (parts_ + blocks.size() > most_pending_blocks) {
    if (sent_ask != 0) peers_.tell(blocks.front().owner, Forget{sent_ask, blocks.front().key});
    const std::string cause = fmt::format(
        "this store has reached its limit of {} blocks in pending gets", most_pending_blocks);
    return done(failure_of_get(blocks.front(), {ErrorCode::no_room, cause}), {});
  }
  parts_ += blocks.size();
  Get& get = gets_
                 .emplace_hint(gets_.end(), id,
                               Get{id, priority, std::move(done), host_.now(), ++started_})
                 ->second;
  for (const BlockName& name : blocks) get.parts.push_back({name});
  blocks.empty() ? succeed(get) : ask(get, sent_ask);
  warn_later();
}

void Gets::ask(Get& get, std::uint64_t sent_ask) {
  get.ungranted = get.parts.size();
  for (std::size_t index = 0; Part & part : get.parts) {
    part.watch = peers_.watch(part.name.owner);
    part.ask = sent_ask != 0 ? sent_ask : peers_.next_id();
    asks_.emplace(ask_of(part), std::pair(&get, index++));
    if (!asks_by_bucket_.empty()) asks_by_bucket_.insert(bucket_name_of(part));
    sent_ask != 0 ? peers_.count_ask(part.name.owner)
                  : peers_.ask_in_turn(part.name.owner, {part.ask, part.name.key, get.priority});
  }
}

void Gets::send_first_ask(Rank owner, const Ask& ask) {
  peers_.ask_at_once(owner, ask, [this, owner, ask](const Completion& sent) {
    if (!sent.ok()) repeat_later(owner, ask);
  });
}

/// A first ask is sent before its owner is watched, so it may fail in a session that the watch
/// never sees. Its answer could also pass the step that starts the get.
void Gets::repeat_later(Rank owner, const Ask& ask) {
  host_.after({}, [this, owner, ask] {
    if (is_unanswered(owner, ask)) peers_.tell(owner, ask);
  });
}

void Gets::handle(Rank source, const AskAgain& again) {
  if (asks_by_bucket_.empty()) {
    for (const auto& [name, asker] : asks_)
      asks_by_bucket_.insert(bucket_name_of(asker.first->parts[asker.second]));
  }
  const auto end = asks_by_bucket_.upper_bound({source, again.bucket, UINT64_MAX});
  for (auto next = asks_by_bucket_.lower_bound({source, again.bucket, 0}); next != end; ++next) {
    const auto [get, index] = asks_.at({source, std::get<2>(*next)});
    const Part& part = get->parts[index];
    peers_.ask_in_turn(source, {part.ask, part.name.key, get->priority});
  }
}

void Gets::handle(Rank source, const Grant& grant, std::span<const std::byte> payload) {
  const auto answered = asks_.extract({source, grant.id});
  if (!answered) return repeat_later(source, {grant.id, grant.key});
  Get& get = *answered.mapped().first;
  Part& part = get.parts[answered.mapped().second];
  asks_by_bucket_.erase(bucket_name_of(part));
  part.ask = 0;
  part.edition = grant.edition;
  part.size = grant.size;
  --get.ungranted;
  const bool has_bytes = !is_own(part) && payload.size() == grant.size;
  Cache::Entry* const kept = has_bytes ? keep_small_block(grant.edition, payload) : nullptr;
  // It has all that it needs, and no get waits for room that it could share.
  if (kept != nullptr && get.parts.size() == 1 && line_.empty()) {
    part.pinned = kept;
    return succeed(get);
  }
  if (kept != nullptr) cache_.unpin_untrimmed(*kept);
  if (get.ungranted == 0) {
    for (const Part& each : get.parts)
      ++by_edition_.try_emplace({each.edition, get.id}, Sharer{&get}).first->second.parts;
    admit(get, /*has_heard_owner=*/true);
  }
  cache_.trim();
}

/// Returns it with one pin. If there is no room for it now, it is fetched like any other block when
/// there is.
Cache::Entry* Gets::keep_small_block(const Edition& edition, std::span<const std::byte> bytes) {
  if (cache_.find(edition) != nullptr || !cache_.make_room(Cache::charge_for(bytes.size())))
    return nullptr;
  try {
    Cache::Entry& entry = cache_.add(edition, bytes.size());
    std::copy_n(bytes.data(), bytes.size(), entry.block.data());
    entry.is_whole = true;
    return &entry;
  } catch (const std::bad_alloc&) {
    return nullptr;  // The get fails when it tries the same allocation.
  }
}

void Gets::handle_download(const Edition& edition, const Error& error) {
  // Gets that wait for their turn to fail still pin the entry, and a new one must not wait for it.
  error ? cache_.unlist(edition) : void(cache_.find(edition)->is_whole = true);
  for (const Sharer& sharer : gets_of(edition)) {
    Get& get = *sharer.get;
    if (get.need) continue;
    if (error.code == ErrorCode::rejected) {
      reset(get);
      ask(get);
    } else if (error) {
      fail(get, std::ranges::find(get.parts, edition, &Part::edition)->name, error);
    } else {
      get.missing -= sharer.parts;
      if (get.missing == 0) succeed(get);
    }
  }
}

std::vector<Gets::Sharer> Gets::gets_of(const Edition& edition) const {
  std::vector<Sharer> sharers;
  for (auto next = by_edition_.lower_bound({edition, GetId::none});
       next != by_edition_.end() && next->first.first == edition; ++next) {
    sharers.push_back(next->second);
  }
  return sharers;
}

void Gets::handle_loss(Rank rank, const Error& error) {
  losses_[rank] = {started_, error};
  asks_.erase(asks_.lower_bound({rank, 0}), asks_.lower_bound({rank + 1, 0}));
  asks_by_bucket_.erase(asks_by_bucket_.lower_bound({rank, 0, 0}),
                        asks_by_bucket_.lower_bound({rank + 1, 0, 0}));
  // One by one, these would take nearly as long as all the rest of failing their gets.
  by_edition_.erase(by_edition_.lower_bound({{.owner = rank}, GetId::none}),
                    by_edition_.lower_bound({{.owner = rank + 1}, GetId::none}));
  begin_sweep();
}

void Gets::doom_all(const Error& error) {
  closing_ = {started_, error};
  begin_sweep();
}

void Gets::handle_end(const Error& error) {
  asks_.clear();
  asks_by_bucket_.clear();
  doom_all(error);
  while (next_to_sweep_) sweep(SIZE_MAX);
}

const Error* Gets::loss_of(const Get& get, const Part& part) const {
  const auto loss = losses_.find(part.name.owner);
  return loss != losses_.end() && get.order <= loss->second.last_order ? &loss->second.error
                                                                       : nullptr;
}

bool Gets::is_doomed(const Get& get) const {
  return get.order <= closing_.last_order || std::ranges::any_of(get.parts, [&](const Part& part) {
           return loss_of(get, part) != nullptr;
         });
}

/// A sweep goes on to its end first, or a stream of losses would keep it among the oldest gets.
void Gets::begin_sweep() {
  must_sweep_again_ = next_to_sweep_.has_value();
  if (must_sweep_again_) return;
  next_to_sweep_ = GetId::none;
  sweep(most_parts_in_a_step);
}

/// Fails the doomed gets, and leaves those beyond `most_parts` for a later turn.
void Gets::sweep(std::size_t most_parts) {
  auto next = gets_.lower_bound(*std::exchange(next_to_sweep_, std::nullopt));
  const std::size_t before = gets_.size();
  for (std::size_t parts = 0; next != gets_.end() && parts < most_parts;) {
    Get& get = (next++)->second;
    parts += get.parts.size();
    if (!is_doomed(get)) continue;
    const auto lost = std::ranges::find_if(
        get.parts, [&](const Part& part) { return loss_of(get, part) != nullptr; });
    lost != get.parts.end() ? fail(get, lost->name, *loss_of(get, *lost))
                            : fail(get, get.parts.front().name, closing_.error);
  }
  is_failing_ = next != gets_.end() && gets_.size() < before;
  if (next == gets_.end() && !std::exchange(must_sweep_again_, false)) return;
  next_to_sweep_ = next != gets_.end() ? next->first : GetId::none;
  host_.after({}, [this] {
    if (next_to_sweep_) sweep(most_parts_in_a_step);
  });
}

void Gets::cancel(GetId id) {
  if (const auto found = gets_.find(id); found != gets_.end())
    fail(found->second, found->second.parts.front().name, {ErrorCode::cancelled});
}

void Gets::reset(Get& get) {
  leave_line(get);
  unpin(get);
  for (Part& part : get.parts) {
    if (part.ask != 0 && asks_.erase(ask_of(part)) > 0) {
      asks_by_bucket_.erase(bucket_name_of(part));
      peers_.tell(part.name.owner, Forget{part.ask, part.name.key});
    }
    by_edition_.erase({part.edition, get.id});
    part.own = {};
  }
}

/// This step has heard from one owner only. Another may have been replaced since its block came.
bool Gets::has_lost_an_owner(const Get& get) const {
  const auto differ = [](const Part& a, const Part& b) { return a.name.owner != b.name.owner; };
  if (std::ranges::adjacent_find(get.parts, differ) == get.parts.end()) return false;
  return std::ranges::any_of(get.parts, [this](const Part& part) {
    return part.name.owner != peers_.self().rank && !host_.has_session_with(part.name.owner);
  });
}

void Gets::succeed(Get& get) {
  if (is_doomed(get)) return;
  if (has_lost_an_owner(get)) return;  // That owner's watch is about to fail the get.
  Completion result;
  std::vector<Pinned> blocks;
  for (Part& part : get.parts) {
    result.peer = part.name.owner;
    result.tag = part.name.key;
    result.size += part.size;
    Cache::Entry* const entry = std::exchange(part.pinned, nullptr);
    if (entry == nullptr) {
      blocks.push_back(part.own);
      continue;
    }
    // A small block's room is not worth a wake-up, unless a get waits for it.
    blocks.emplace_back(entry->block,
                        host_.on_release([this, entry] { cache_.unpin(*entry); },
                                         part.size <= max_inline_bytes ? &has_line_ : nullptr));
  }
  complete(get, std::move(result), std::move(blocks));
}

void Gets::fail(Get& get, BlockName culprit, const Error& error) {
  complete(get, failure_of_get(culprit, error), {});
}

void Gets::complete(Get& get, Completion result, std::vector<Pinned> blocks) {
  reset(get);
  parts_ -= get.parts.size();
  last_completed_at_ = host_.now();
  gets_.extract(get.id).mapped().done(std::move(result), std::move(blocks));
}

}  // namespace landfall::store
