#pragma once

#include <string_view>

#include "stress/client/state.hpp"

namespace landfall::scenario::stress {

void make_pattern();

/// The memory of one transfer. Its mode is one of these:
///   plain     a send's slice of the pattern, or memory that receives use again and again
///   own       a copy of the payload, which is watched after the completion
///   cold      pages that have never been touched
///   file      a mapped file
///   stallN    pages that take N seconds to come in, as from swap or a slow file server
///   unmapped  memory whose second half cannot be reached
///   scribbled memory that another thread overwrites meanwhile
class Buffer {
 public:
  Buffer(Record& record, std::string_view mode);

  [[nodiscard]] char* data() const { return data_; }
  /// At the completion. It may discard the pages, so that one that comes back shows a later touch.
  void take_back(bool ok);
  /// On the worker, once the payload has been checked.
  void release() const;

  /// Notes in their records which of the discarded buffers have been touched since.
  static void audit();

 private:
  Record* record_;
  u64 size_;
  bool is_plain_;
  bool is_mapped_;
  bool is_watched_;
  char* data_ = nullptr;
};

}  // namespace landfall::scenario::stress
