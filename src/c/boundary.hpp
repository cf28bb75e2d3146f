#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <span>
#include <string>

#include "landfall/c_handles.hpp"
#include "node/inner_posts.hpp"

/// What every function of the C interface needs: handles, exceptions and arguments translated.
namespace landfall::c {

/// Sets this thread's last error.
landfall_code record(ErrorCode code, std::string_view message) noexcept;
/// The same, from the exception being handled.
landfall_code record_failure() noexcept;

/// Runs the body of a C function, so that no exception crosses into C.
template <typename Body>
landfall_code guarded(Body body) noexcept {
  try {
    body();
    return landfall_ok;
  } catch (...) {
    return record_failure();
  }
}

[[noreturn]] void refuse(const std::string& cause);

template <typename T>
T* required(T* pointer, const char* what) {
  if (pointer == nullptr) refuse(std::string(what) + " is null");
  return pointer;
}

inline const Node& unwrap(const landfall_node* node) {
  return *reinterpret_cast<const Node*>(required(node, "the node"));
}
inline const Channel& unwrap(const landfall_channel* channel) {
  return *reinterpret_cast<const Channel*>(required(channel, "the channel"));
}
inline Collectives& unwrap(landfall_collectives* collectives) {
  return *reinterpret_cast<Collectives*>(required(collectives, "the collectives"));
}
inline ReadyQueue& unwrap(landfall_queue* queue) {
  return *reinterpret_cast<ReadyQueue*>(required(queue, "the queue"));
}

/// Stores in `*handle` the object that `make` allocates.
template <typename Object, typename Handle, typename Make>
landfall_code create(Handle** handle, Make make) noexcept {
  return guarded([&] {
    *required(handle, "the place for the new handle") = nullptr;
    Object* const object = make();
    *handle = reinterpret_cast<Handle*>(object);
  });
}

/// Reads an option struct of any version. Fields that an older caller lacks are zero, and a newer
/// caller is refused only if it uses fields that this library lacks.
template <typename Struct>
Struct read_versioned(const Struct* given) {
  Struct known{};
  if (given == nullptr) return known;
  if (given->struct_size < sizeof(given->struct_size)) refuse("struct_size is not set");
  const std::span bytes(reinterpret_cast<const char*>(given), given->struct_size);
  const std::size_t common_bytes = std::min(bytes.size(), sizeof(known));
  if (std::ranges::any_of(bytes.subspan(common_bytes), [](char byte) { return byte != 0; })) {
    refuse("an option is set that this version of the library does not have");
  }
  std::memcpy(&known, given, common_bytes);
  return known;
}

template <typename Field, typename Given>
void override_if_set(Field& field, Given given) {
  if (given) field = Field(given);
}

/// Has the post store its id at `place`, which stays zero if it gets none. A store after the post
/// could come after the callback, which may have freed the place.
inline detail::Extras id_into(landfall_operation* place) {
  if (place != nullptr) *place = static_cast<landfall_operation>(OperationId::none);
  return {.id = place};
}

/// Calls `post` with the C++ form of `options`.
template <typename Post>
landfall_code posted(const landfall_post_options* options, Post post) noexcept {
  return guarded([&] {
    const landfall_post_options known = read_versioned(options);
    const PostOptions given{.priority = known.priority,
                            .label = known.label != nullptr ? known.label : "",
                            .at_once = known.at_once,
                            .header = known.header};
    post(given, id_into(known.operation));
  });
}

inline ConstBuffer to_buffer(const void* data, std::size_t size) {
  return {size == 0 ? data : required(data, "the buffer"), size};
}
inline MutableBuffer to_buffer(void* data, std::size_t size) {
  return {size == 0 ? data : required(data, "the buffer"), size};
}

template <typename T>
std::span<const T> to_span(const T* items, std::size_t count) {
  return {count == 0 ? items : required(items, "the list"), count};
}

template <typename Piece>
auto to_buffers(const Piece* pieces, std::size_t count) {
  absl::InlinedVector<decltype(to_buffer(pieces->data, 0)), 16> buffers;
  for (const Piece& piece : to_span(pieces, count))
    buffers.push_back(to_buffer(piece.data, piece.size));
  return buffers;
}

Sources to_sources(landfall_ranks ranks);
/// It points into `done`.
landfall_completion view_of(const Completion& done);
Callback to_callback(landfall_callback callback, void* context);

inline std::int64_t to_nanoseconds(Clock::time_point time) {
  return std::chrono::nanoseconds(time.time_since_epoch()).count();
}

}  // namespace landfall::c
