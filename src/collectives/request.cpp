#include "collectives/request.hpp"

#include <fmt/format.h>

#include <array>

#include "wire/checksum.hpp"

namespace landfall::collectives {

std::string_view name_of(Kind kind) {
  constexpr std::array names{"barrier", "allreduce", "reduce-scatter", "all-gather", "reduce"};
  const auto index = static_cast<std::size_t>(kind);
  return index < names.size() ? names[index] : "something else";
}

bool Signature::agrees_with(const Signature& theirs) const {
  const bool is_untyped = kind == Kind::all_gather && (combiner == 0 || theirs.combiner == 0);
  return kind == theirs.kind && size_bytes == theirs.size_bytes &&
         element_bytes == theirs.element_bytes && counts == theirs.counts &&
         (combiner == theirs.combiner || is_untyped);
}

std::string Signature::difference(Rank self, Rank peer, const Signature& theirs) const {
  if (theirs.kind != kind) {
    return fmt::format("rank {} posted {} and rank {} posted {}", self, name_of(kind), peer,
                       name_of(theirs.kind));
  }
  if (theirs.size_bytes != size_bytes) {
    return fmt::format("rank {} passed {} bytes and rank {} passed {}", self, size_bytes, peer,
                       theirs.size_bytes);
  }
  return fmt::format("ranks {} and {} differ in {}", self, peer,
                     theirs.counts != counts ? "their counts" : "type or operation");
}

std::string fault_in(std::span<const std::byte> buffer) {
  if (buffer.data() == nullptr && !buffer.empty()) return "the buffer is a null pointer";
  if (buffer.size() <= max_message_bytes) return {};
  return fmt::format("the largest buffer has {} bytes", max_message_bytes);
}

bool Request::takes_any_order() const {
  // Even a minimum of floating-point numbers has a choice, between zeros and between NaNs.
  const auto is_of = [this]<typename T>(T) {
    return combiner.identity >> 8U == Combiner::identity_of_type<T>() >> 8U;
  };
  return !combines() || (combiner.is_built_in() && (is_of(0) || is_of(0U)));
}

std::string Request::fault(std::size_t members) const {
  if (combines() && !combiner.combine) return "there is no function to combine values with";
  if (combines() && combiner.identity == 0 && !values.empty()) {
    return "the combiner has no identity for the members to compare; set it with "
           "Combiner::identity_named";
  }
  const std::size_t element_bytes = combiner.element_bytes;
  if (element_bytes == 0 || values.size() % element_bytes != 0) {
    return fmt::format("{} bytes are not a whole number of {}-byte elements", values.size(),
                       element_bytes);
  }
  if (std::string fault = fault_in(values); !fault.empty() || !has_blocks()) return fault;

  if (counts.size() != members)
    return fmt::format("there are {} counts for {} members", counts.size(), members);
  const std::size_t elements = values.size() / element_bytes;
  std::size_t sum = 0;
  for (const std::size_t count : counts) {
    if (count > elements)
      return fmt::format("a count is {}, but the array has {} elements", count, elements);
    sum += count;
  }
  if (sum == elements) return {};
  return fmt::format("the counts add up to {}, but the array has {} elements", sum, elements);
}

std::vector<std::size_t> Request::block_offsets() const {
  std::vector<std::size_t> offsets{0};
  offsets.reserve(counts.size() + 1);
  for (const std::size_t count : counts)
    offsets.push_back(offsets.back() + count * combiner.element_bytes);
  return offsets;
}

Signature Request::signature() const {
  return {kind, values.size(), combiner.element_bytes, combiner.identity,
          wire::checksum(std::as_bytes(std::span(counts)))};
}

}  // namespace landfall::collectives
