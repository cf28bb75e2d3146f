#include "landfall/forwarding.hpp"

#include "node/unawaited.hpp"
#include "protocol/base/forwarder.hpp"

namespace landfall {

Callback forwarding(Callback callback) {
  if (!callback) return {};
  return protocol::Forwarder(std::move(callback), /*is_loose=*/true, &detail::leave_unheard);
}

Callback forwarding_directly(Callback callback) {
  if (!callback) return {};
  return protocol::Forwarder(std::move(callback), /*is_loose=*/false, &detail::leave_unheard);
}

}  // namespace landfall
