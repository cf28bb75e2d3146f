#pragma once

#include <memory>
#include <new>

#include "c/boundary.hpp"

namespace landfall::c {

// A `Message`, `Offer` or `Pinned` lives inside the C struct, so that handing one over allocates
// nothing. C moves it by copying its bytes, which suits them: none holds a pointer into itself.

/// The struct's last word says whether it holds an object, so that giving it up twice is harmless.
template <typename View>
std::uint64_t& occupied(View& view) {
  return std::span(view.opaque).back();
}

template <typename View, typename Object>
View holding(View view, Object& object) {
  static_assert(sizeof(Object) < sizeof(view.opaque) && alignof(Object) <= alignof(std::uint64_t));
  ::new (view.opaque) Object(std::move(object));
  occupied(view) = 1;
  return view;
}

template <typename Object, typename View>
Object take_from(View* view) {
  if (view == nullptr || std::exchange(occupied(*view), 0) == 0) {
    refuse("the message, offer or block is null, or has been given up already");
  }
  Object* const held = std::launder(reinterpret_cast<Object*>(view->opaque));
  Object object = std::move(*held);
  std::destroy_at(held);
  return object;
}

/// Empty if it holds none.
template <typename Object, typename View>
Object copy_from(const View& view) {
  if (std::span(view.opaque).back() == 0) return {};
  return *std::launder(reinterpret_cast<const Object*>(view.opaque));
}

}  // namespace landfall::c
