#include "c/boundary.hpp"

#include <array>
#include <stdexcept>

namespace landfall::c {
namespace {

static_assert(landfall_not_delivered == static_cast<int>(Delivery::not_delivered));
static_assert(landfall_delivery_unknown == static_cast<int>(Delivery::unknown));

/// Of fixed size, since the failure to record may be a lack of memory.
thread_local std::array<char, 1024> last_error;

}  // namespace

landfall_code record(ErrorCode code, std::string_view message) noexcept {
  last_error[message.copy(last_error.data(), last_error.size() - 1)] = '\0';
  return static_cast<landfall_code>(code);
}

landfall_code record_failure() noexcept {
  try {
    throw;
  } catch (const Exception& failure) {
    return record(failure.code(), failure.what());
  } catch (const std::logic_error& failure) {
    return record(ErrorCode::invalid_argument, failure.what());
  } catch (const std::exception& failure) {
    return record(ErrorCode::no_room, failure.what());  // Of memory, threads or descriptors.
  } catch (...) {
    return record(ErrorCode::invalid_argument, "a function given to the library threw");
  }
}

void refuse(const std::string& cause) { throw Exception(ErrorCode::invalid_argument, cause); }

Sources to_sources(landfall_ranks ranks) {
  switch (ranks.kind) {
    case landfall_ranks::landfall_ranks_one:
      return ranks.rank;
    case landfall_ranks::landfall_ranks_any:
      return Sources::any();
    case landfall_ranks::landfall_ranks_set:
      return *reinterpret_cast<const Sources*>(required(ranks.set, "the set"));
  }
  refuse("the ranks were not made by landfall_only, landfall_any or landfall_among");
}

landfall_completion view_of(const Completion& done) {
  return {.code = static_cast<landfall_code>(done.error.code),
          .delivery = static_cast<landfall_delivery>(done.delivery),
          .peer = done.peer,
          .tag = done.tag,
          .size = done.size,
          .ready_at_ns = to_nanoseconds(done.ready_at),
          .message = done.error.message.c_str(),
          .header = done.header};
}

Callback to_callback(landfall_callback callback, void* context) {
  if (callback == nullptr) return {};
  return [callback, context](const Completion& done) {
    const landfall_completion view = view_of(done);
    TaskGroups::call(callback, context, &view);
  };
}

}  // namespace landfall::c

using namespace landfall;

// Both texts are string literals, so they end in a null.
const char* landfall_code_name(landfall_code code) {
  return name_of(static_cast<ErrorCode>(code)).data();
}
const char* landfall_code_meaning(landfall_code code) {
  return meaning_of(static_cast<ErrorCode>(code)).data();
}
const char* landfall_last_error() { return c::last_error.data(); }

landfall_ranks landfall_only(landfall_rank rank) {
  return {landfall_ranks::landfall_ranks_one, rank, nullptr};
}
landfall_ranks landfall_any() { return {landfall_ranks::landfall_ranks_any, 0, nullptr}; }
landfall_ranks landfall_among(const landfall_set* set) {
  return {landfall_ranks::landfall_ranks_set, 0, set};
}

landfall_code landfall_set_create(const landfall_rank* ranks, size_t count, landfall_set** set) {
  return c::create<Sources>(set, [&] {
    const auto list = c::to_span(ranks, count);
    return new Sources(Sources::of({list.begin(), list.end()}));
  });
}
void landfall_set_free(landfall_set* set) { delete reinterpret_cast<Sources*>(set); }
