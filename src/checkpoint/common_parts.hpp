#pragma once

#include "checkpoint/copies.hpp"

namespace landfall::checkpoint {

/// A part that several members ask for.
struct CommonPart {
  PartId part = 0;
  Seat holder = 0;
  bool is_needed_here = false;  ///< This member wants it, and gets it in no other way.
};

/// Gives such parts to those that need them, without a call from each to the holder. Small ones
/// ride on an allreduce. The rest go through the store, in which the members pass them on.
class CommonParts {
 public:
  /// All members make one, with the same parts, and keep it until all have called `fetch`. With no
  /// parts, they do not meet.
  CommonParts(Group& group, const Label& label, std::vector<CommonPart> parts,
              const KeptParts& held);

  /// Throws `bad_checkpoint` if one is damaged.
  [[nodiscard]] KeptParts fetch() const;

 private:
  /// Lends parts to the store, and takes them back even if the exchange fails.
  class Published {
   public:
    explicit Published(const Group& group) : group_(group) {}
    Published(const Published&) = delete;
    ~Published();

    void add(const ImageName& name, const KeptPart& kept);

   private:
    const Group& group_;  ///< One that works aside has no store, and publishes nothing.
    std::vector<BlockKey> keys_;
  };

  void carry_small_ones(const KeptParts& held);

  Group& group_;
  std::uint64_t nonce_;
  std::vector<CommonPart> parts_;
  std::vector<std::uint64_t> cargo_;
  std::map<PartId, std::span<std::byte>> carried_;  ///< Their packed forms, in `cargo_`.
  Published published_{group_};
};

}  // namespace landfall::checkpoint
