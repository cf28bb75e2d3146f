#include "protocol/bulk/page_checker.hpp"

#include <cassert>

namespace landfall::protocol {

bool PageChecker::check(Stream& stream, const Chunk& chunk) {
  assert(!stream.is_busy() && chunk.moved_bytes == 0);
  Transfer& transfer = *chunk.transfer;
  absl::InlinedVector<iovec, 8> memory;
  for_each_slice(*transfer.operation, chunk.offset, chunk.size,
                 [&](auto slice) { memory.push_back(iovec_of(slice)); });

  PageCheck check{.transfer = &transfer, .stream = &stream, .loop = stream.connection->loop()};
  blocking_.push_back(check);
  stream.page_check = &check;
  ++transfer.users;
  bool is_usable = false;
  host_.unlocked([&] { is_usable = host_.touch_pages(memory, access_); });
  --transfer.users;

  if (!is_usable) {
    transfer.bad_buffer = access_ == Access::read ? BadBuffer::senders : BadBuffer::receivers;
  }
  if (check.stream == nullptr) {
    --transfer.detached_checks;
    return false;
  }
  stream.page_check = nullptr;
  return true;
}

void PageChecker::detach(Stream& stream) {
  PageCheck* const check = std::exchange(stream.page_check, nullptr);
  if (check == nullptr) return;
  check->stream = nullptr;
  ++check->transfer->detached_checks;
}

void PageChecker::handle_tick(absl::FunctionRef<void(Transfer&)> on_held_up) {
  constexpr unsigned most_ticks = 2;  // The first may come at once.
  for (auto next = blocking_.begin(); next != blocking_.end();) {
    PageCheck& check = *next++;
    if (++check.ticks < most_ticks || !host_.replace_mover(check.loop)) continue;
    check.hook.unlink();
    if (check.stream != nullptr) detach(*check.stream);
    on_held_up(*check.transfer);
  }
}

}  // namespace landfall::protocol
