#pragma once

#include <list>
#include <mutex>
#include <vector>

#include "c/boundary.hpp"
#include "landfall/view.hpp"

/// A view, with the objects to which C holds pointers.
struct landfall_view {  // NOLINT(readability-identifier-naming): C names it
  landfall::View view;
  std::vector<landfall::Channel> channels{};
  landfall_commit committed{};
  mutable std::mutex mutex{};
  /// Each that C has been given, under `mutex`.
  mutable std::list<std::pair<landfall::Notice, landfall_notice>> notices{};
};

namespace landfall::c {

inline const View& unwrap(const landfall_view* view) { return required(view, "the view")->view; }

}  // namespace landfall::c
