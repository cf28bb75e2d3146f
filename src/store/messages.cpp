#include "store/messages.hpp"

#include <boost/mp11/algorithm.hpp>
#include <cstring>

#include "wire/layout.hpp"

namespace landfall::store {

Header encode(const Control& control) {
  Header header{.kind = static_cast<std::uint32_t>(control.index())};
  std::visit(
      [&](const wire::Packed auto& message) {
        static_assert(sizeof message <= sizeof header.body);
        std::memcpy(header.body.data(), &message, sizeof message);
      },
      control);
  return header;
}

std::optional<Control> decode(const Header& header) {
  constexpr std::size_t kinds = std::variant_size_v<Control>;
  if (header.kind >= kinds) return std::nullopt;
  return boost::mp11::mp_with_index<kinds>(header.kind, [&](auto kind) -> Control {
    return wire::load<std::variant_alternative_t<kind, Control>>(header.body);
  });
}

}  // namespace landfall::store
