#pragma once

#include "checkpoint/group.hpp"
#include "checkpoint/kept_part.hpp"

namespace landfall::checkpoint {

/// One part that one member gives to another.
struct Shipment {
  PartId part = 0;
  Seat from = 0;
  Seat to = 0;
  std::uint64_t blocks = 0;
};

/// Makes the shipments that involve this member, which both ends list in the same order. It sends
/// from `held`, and returns what it has received. A block that is in its `last` does not travel.
/// `meanwhile` runs while the others do, and what it throws is thrown afterwards.
///
/// If this member has no memory, or gets a block with a wrong checksum (`bad_checkpoint`), it
/// throws once the others need nothing more of it. Any other failure has a code that ends the view.
KeptParts ship(const Group& group, std::span<const Shipment> shipments, const KeptParts& held,
               const KeptParts& last, Check meanwhile);

}  // namespace landfall::checkpoint
