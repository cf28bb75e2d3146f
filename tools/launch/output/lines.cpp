#include "launch/output/lines.hpp"

#include "bootstrap/text.hpp"
#include "launch/output/receipt.hpp"

namespace landfall::launch {

Lines::Batch Lines::add(std::string_view bytes) {
  Batch batch;
  const bool has_ended = bytes.empty();
  for (std::size_t end = 0; (end = bytes.find('\n')) != std::string_view::npos;) {
    unfinished_.append(bytes.substr(0, end));
    bytes.remove_prefix(end + 1);
    finish_line(batch);
  }
  unfinished_.append(bytes);
  if (unfinished_.size() >= (has_ended ? 1 : longest_line_bytes)) finish_line(batch);
  return batch;
}

void Lines::finish_line(Batch& batch) {
  if (bootstrap::trim(unfinished_).ends_with(receipt::request)) {
    batch.wants_receipt = true;
  } else {
    batch.text.append(label_).append(unfinished_).push_back('\n');
  }
  unfinished_.clear();
}

}  // namespace landfall::launch
