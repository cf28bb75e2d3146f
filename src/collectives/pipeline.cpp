#include "collectives/pipeline.hpp"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <vector>

#include "memory/guarded.hpp"

namespace landfall::collectives {
namespace {

// journal/sums.md has the measurements behind these numbers.

constexpr std::size_t lane_count = 4;

/// Small enough that its slices are sent at once, since pulling from several members leaves gaps
/// on the link. It grows with the group, to keep the last slices from getting tiny.
std::size_t segment_bytes_for(std::size_t members) {
  return std::clamp<std::size_t>(members * (16 << 10), 256 << 10, 2 << 20);
}

/// Where both ways take equally long at 10 Gbit/s.
std::size_t most_whole_bytes(std::size_t members) { return members == 2 ? 240 << 10 : 88 << 10; }

using Piece = std::span<std::byte>;
using Level = Butterfly::Level;
using Transfer = Butterfly::Transfer;

/// The stretch of `whole` from share `first` to share `end` of `shares`, in whole elements.
Piece share_of(Piece whole, std::size_t element_bytes, std::uint64_t first, std::uint64_t end,
               std::uint64_t shares) {
  const std::uint64_t elements = whole.size() / element_bytes;
  const auto offset = [&](std::uint64_t share) {
    return (elements / shares * share + elements % shares * share / shares) * element_bytes;
  };
  return whole.subspan(offset(first), offset(end) - offset(first));
}

/// A part of the array that makes the whole trip by itself. It has a share of every member's block.
class Segment {
 public:
  Segment() = default;
  Segment(const Request& request, const Butterfly& butterfly, std::size_t index, std::size_t count)
      : element_bytes_(request.combiner.element_bytes) {
    const std::size_t members = butterfly.members().size();
    const std::vector<std::size_t> offsets = request.block_offsets();
    for (const std::size_t owner : butterfly.owners()) {
      if (request.has_blocks()) {
        const Piece block =
            request.values.subspan(offsets[owner], offsets[owner + 1] - offsets[owner]);
        blocks_.push_back(share_of(block, element_bytes_, index, index + 1, count));
      } else {
        // An allreduce is free to choose its blocks, and keeps each slice in one piece.
        const Piece whole = share_of(request.values, element_bytes_, index, index + 1, count);
        const std::size_t place = blocks_.size();
        blocks_.push_back(share_of(whole, element_bytes_, place, place + 1, members));
      }
    }
  }

  /// The same blocks with the same owners, in the order of another butterfly.
  [[nodiscard]] Segment rearranged(const Butterfly& from, const Butterfly& to) const {
    std::vector<Piece> by_owner(blocks_.size());
    for (std::size_t place = 0; place < blocks_.size(); ++place)
      by_owner[from.owners()[place]] = blocks_[place];
    Segment other = *this;
    for (std::size_t place = 0; place < blocks_.size(); ++place)
      other.blocks_[place] = by_owner[to.owners()[place]];
    return other;
  }

  template <typename Buffer = MutableBuffer>
  [[nodiscard]] std::vector<Buffer> pieces_of(Butterfly::Slice slice) const {
    std::vector<Buffer> pieces;
    for_each_piece(slice, [&](Piece piece) {
      if (!pieces.empty() && std::to_address(pieces.back().bytes().end()) == piece.data()) {
        pieces.back() = {pieces.back().bytes().data(), pieces.back().bytes().size() + piece.size()};
      } else {
        pieces.emplace_back(piece);
      }
    });
    return pieces;
  }

  [[nodiscard]] std::size_t size_of(Butterfly::Slice slice) const {
    std::size_t size_bytes = 0;
    for_each_piece(slice, [&](Piece piece) { size_bytes += piece.size(); });
    return size_bytes;
  }

 private:
  void for_each_piece(Butterfly::Slice slice, auto visit) const {
    constexpr std::uint64_t units = Butterfly::units_per_block;
    for (std::uint64_t start = slice.first / units * units; start < slice.end; start += units) {
      const Piece piece =
          share_of(blocks_[start / units], element_bytes_, std::max(slice.first, start) - start,
                   std::min(slice.end - start, units), units);
      if (!piece.empty()) visit(piece);
    }
  }

  std::size_t element_bytes_ = 1;
  std::vector<Piece> blocks_;  ///< In the order of `Butterfly::owners`.
};

/// A segment's trip is a series of steps: one to reduce at each level going up, and one to gather
/// at each level coming down. The opening exchange runs beside the first one, and nothing is
/// combined before it has shown that the members agree.
///
/// That exchange also tells where the members are. If ranks were dealt to their hosts in turn, what
/// begins after it uses a butterfly that keeps neighbours together. But the way up stays in rank
/// order wherever that could change a bit of the result.
class Pipeline final : public Exchange {
 public:
  Pipeline(Setting setting, std::shared_ptr<const Seat> seat, Request request)
      : Exchange(std::move(setting), std::move(seat), std::move(request), false) {
    prepare_to_combine();
  }

 private:
  struct Way {
    const Butterfly* butterfly = nullptr;
    Segment segment;
  };
  /// Takes every `lane_count`th segment, one after the other.
  struct Lane {
    std::size_t index = 0;  ///< Of its segment.
    Way up;
    Way down;
    std::size_t lent = 0;  ///< Sends on the way up that have yet to let go of their bytes.
    std::size_t step = 0;
    std::array<std::size_t, 2 * Butterfly::max_levels> missing{};  ///< Messages, by step.
    std::array<Slots, Butterfly::max_levels> operands;             ///< By step, and then by part.
    bool is_combining = false;
  };

  [[nodiscard]] bool reduces_at(std::size_t step) const { return step < level_count_; }
  /// The step that makes the same transfers in the other direction.
  [[nodiscard]] std::size_t mirror_of(std::size_t step) const {
    return 2 * level_count_ - 1 - step;
  }
  [[nodiscard]] const Way& way_of(const Lane& lane, std::size_t step) const {
    return reduces_at(step) ? lane.up : lane.down;
  }
  [[nodiscard]] const Level& level_of(const Lane& lane, std::size_t step) const {
    return way_of(lane, step).butterfly->levels()[std::min(step, mirror_of(step))];
  }
  [[nodiscard]] bool comes_back() const { return first_step_ == 0 && end_step_ > level_count_; }
  [[nodiscard]] const Butterfly& nearest() const { return by_site_ ? *by_site_ : seat_->butterfly; }
  /// Two members meet at only one level.
  [[nodiscard]] Tag tag_of(const Lane& lane, std::size_t step) const {
    return tags()[tags_used + lane.index % lane_count * 2 + (reduces_at(step) ? 0 : 1)];
  }

  void begin() override {
    lanes_.resize(std::min(lane_count, segment_count_));
    Exchange::begin();
    for (std::size_t index = 0; index < lanes_.size(); ++index) load(lanes_[index], index);
  }

  void handle_agreement() override {
    if (const std::vector<std::size_t> order = order_by_site(gathered_sites()); !order.empty())
      by_site_.emplace(seat_->members(), channel().rank(), order);
    for (Lane& lane : lanes_) {
      if (comes_back()) plan_way_down(lane);
    }
    for (Function<void()>& returned : std::exchange(returned_early_, {})) returned();
    for (Lane& lane : lanes_) proceed(lane);
  }

  void load(Lane& lane, std::size_t index) {
    lane.index = index;
    if (index >= segment_count_) return;
    const Butterfly& butterfly = request_.takes_any_order() ? nearest() : seat_->butterfly;
    lane.up = {&butterfly, Segment(request_, butterfly, index, segment_count_)};
    lane.step = first_step_;
    for (std::size_t step = first_step_; step < level_count_; ++step) {
      const Level& level = level_of(lane, step);
      const Segment& segment = lane.up.segment;
      lane.operands[step].make_room(level.parts.size(), segment.size_of(level.kept),
                                    request_.combiner.element_bytes);
      for (const Transfer& transfer : level.given) lane.lent += segment.size_of(transfer.slice) > 0;
      for (const Transfer& transfer : level.taken) {
        if (segment.size_of(transfer.slice) == 0) continue;
        ++lane.missing[step];
        receive_operand(lane, step, transfer);
      }
    }
    if (!request_.combines() || (comes_back() && is_agreed())) plan_way_down(lane);
    if (!request_.combines()) receive_all_results(lane);
    send_slices(lane);
  }

  void plan_way_down(Lane& lane) {
    lane.down = {&nearest(), lane.up.segment.rearranged(*lane.up.butterfly, nearest())};
    for_each_result(lane, [&](std::size_t step, const Transfer&) { ++lane.missing[step]; });
  }

  void for_each_result(const Lane& lane,
                       absl::FunctionRef<void(std::size_t, const Transfer&)> visit) const {
    for (std::size_t step = level_count_; step < end_step_; ++step) {
      for (const Transfer& transfer : level_of(lane, step).given) {
        if (lane.down.segment.size_of(transfer.slice) > 0) visit(step, transfer);
      }
    }
  }

  void receive_all_results(Lane& lane) {
    for_each_result(lane, [&](std::size_t step, const Transfer& transfer) {
      receive_result(lane, step, transfer);
    });
  }

  /// In an allreduce the result comes back to the same bytes, once the send has let go of them. On
  /// another way down, it comes in other slices.
  void handle_returned(Lane& lane, std::size_t step, const Transfer& transfer) {
    if (!is_agreed()) {
      returned_early_.emplace_back(
          [this, &lane, step, &transfer] { handle_returned(lane, step, transfer); });
      return;
    }
    --lane.lent;
    if (lane.up.butterfly == lane.down.butterfly)
      return receive_result(lane, mirror_of(step), transfer);
    if (lane.lent == 0) receive_all_results(lane);
  }

  auto counted(Lane& lane, std::size_t step) {
    return [this, &lane, step] {
      --lane.missing[step];
      proceed(lane);
    };
  }

  void receive_operand(Lane& lane, std::size_t step, const Transfer& transfer) {
    const Piece place = lane.operands[step][transfer.part].subspan(
        lane.up.segment.size_of({level_of(lane, step).kept.first, transfer.slice.first}),
        lane.up.segment.size_of(transfer.slice));
    receive(transfer.peer, tag_of(lane, step), {place}, counted(lane, step));
  }

  void receive_result(Lane& lane, std::size_t step, const Transfer& transfer) {
    receive(transfer.peer, tag_of(lane, step), lane.down.segment.pieces_of(transfer.slice),
            counted(lane, step));
  }

  void send_slices(Lane& lane) {
    const std::size_t step = lane.step;
    const Level& level = level_of(lane, step);
    for (const Transfer& transfer : reduces_at(step) ? level.given : level.taken) {
      const auto pieces = way_of(lane, step).segment.pieces_of<ConstBuffer>(transfer.slice);
      if (pieces.empty()) continue;
      send(transfer.peer, tag_of(lane, step), pieces, [this, &lane, step, &transfer] {
        if (reduces_at(step) && comes_back()) handle_returned(lane, step, transfer);
      });
    }
  }

  void proceed(Lane& lane) {
    if (!is_agreed() || lane.is_combining) return;
    while (lane.index < segment_count_ && lane.missing[lane.step] == 0) {
      if (reduces_at(lane.step)) return combine_and_proceed(lane);
      take_next_step(lane);
    }
  }

  void take_next_step(Lane& lane) {
    ++lane.step < end_step_ ? send_slices(lane) : load(lane, lane.index + lane_count);
  }

  void combine_and_proceed(Lane& lane) {
    lane.is_combining = true;
    work_then(
        place_to_combine(), [this, &lane] { return combine_slice(lane); },
        [this, &lane] {
          lane.is_combining = false;
          take_next_step(lane);
          proceed(lane);
        });
  }

  bool combine_slice(const Lane& lane) {
    const Level& level = level_of(lane, lane.step);
    const Slots& operands = lane.operands[lane.step];
    const std::vector<MutableBuffer> pieces = lane.up.segment.pieces_of(level.kept);
    const auto copy_pieces = [&](auto copy, Piece slot) {
      return std::ranges::all_of(pieces, [&](const MutableBuffer& piece) {
        const std::size_t size = piece.bytes().size();
        return copy(piece.bytes(), std::exchange(slot, slot.subspan(size)).first(size));
      });
    };
    if (!copy_pieces(memory::read_guarded, operands[level.own_part])) return false;
    for (std::size_t part = 1; part < level.parts.size(); ++part)
      combine(operands[0], operands[part]);
    return copy_pieces(memory::write_guarded, operands[0]);
  }

  const std::size_t level_count_ = seat_->butterfly.levels().size();
  const std::size_t first_step_ = request_.combines() ? 0 : level_count_;
  const std::size_t end_step_ =
      request_.kind == Kind::reduce_scatter ? level_count_ : 2 * level_count_;
  const std::size_t segment_count_ =
      1 + (request_.values.size() - 1) / segment_bytes_for(seat_->members().size());
  std::vector<Lane> lanes_;
  std::optional<Butterfly> by_site_;
  std::vector<Function<void()>> returned_early_;  ///< Before the way down was known.
};

}  // namespace

bool is_worth_slicing(const Request& request, std::size_t members) {
  return members > 1 && request.values.size() > most_whole_bytes(members);
}

void start_pipeline(Setting setting, std::shared_ptr<const Seat> seat, Request request) {
  std::make_shared<Pipeline>(std::move(setting), std::move(seat), std::move(request))->start();
}

}  // namespace landfall::collectives
