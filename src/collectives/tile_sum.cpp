// Each contributor offers its arguments to the owner, and a small tile goes with them. For a larger
// one the owner waits for all offers, and then gives each contributor a place in a tree. The tile
// flows up that in segments. So only the owner knows who contributes, and the order of combining
// depends only on that set and on the tile's size.

#include "collectives/tile_sum.hpp"

#include <algorithm>
#include <array>

#include "collectives/folding.hpp"
#include "collectives/tree.hpp"
#include "memory/guarded.hpp"

namespace landfall::collectives {
namespace {

// journal/sums.md has the reasons for this design.
constexpr std::size_t most_offered_bytes = 32 << 10;
constexpr std::size_t offers_in_a_slice = 64;
constexpr std::size_t segment_bytes = 128 << 10;
constexpr std::size_t lane_count = 8;
constexpr std::size_t most_children = 2;

// Indices into the `TagBlock` of whoever receives.
constexpr std::uint64_t place_index = guard_index + 1;
constexpr std::uint64_t first_lane_index = place_index + 1;

struct Offer {
  TagBlock tags;
  Signature signature;
};

struct Place {
  TagBlock parent_tags;
  Rank parent = 0;
  std::uint32_t child_count = 0;
  std::array<Rank, most_children> children{};
};

/// What the owner and the contributors have in common: passing the segments up the tree.
class TreeMember : public Folding {
 protected:
  TreeMember(Setting setting, Request request, Rank owner, Tag tag)
      : Folding(std::move(setting), std::move(request)) {
    result_.peer = owner;
    result_.tag = tag;
    if (!is_offered_whole()) prepare_to_combine();
  }

  [[nodiscard]] bool is_offered_whole() const {
    return request_.values.size() <= most_offered_bytes;
  }
  [[nodiscard]] std::size_t segment_count() const {
    return (request_.values.size() + bytes_per_segment_ - 1) / bytes_per_segment_;
  }

  /// Call it once `place_` is set.
  void start_flow() {
    for (std::size_t lane = 0; lane < lane_count; ++lane) load(lane);
  }

  Place place_;

 private:
  /// Takes every `lane_count`th segment, one after the other.
  struct Lane {
    Slots operands;  ///< This rank's, and then its children's.
    std::size_t missing = 0;
  };

  [[nodiscard]] bool is_owner() const { return place_.parent == channel().rank(); }
  [[nodiscard]] std::span<std::byte> values_of(std::size_t segment) const {
    const std::span rest = request_.values.subspan(segment * bytes_per_segment_);
    return rest.first(std::min(rest.size(), bytes_per_segment_));
  }
  static std::uint64_t index_of(std::size_t segment) {
    return first_lane_index + segment % lane_count;
  }

  void load(std::size_t segment) {
    if (segment >= segment_count()) return;
    if (place_.child_count == 0) return pass_up(segment, values_of(segment));
    Lane& lane = lanes_[segment % lane_count];
    lane.missing = place_.child_count;
    lane.operands.make_room(1 + place_.child_count, values_of(segment).size(),
                            request_.combiner.element_bytes);
    for (std::size_t child = 0; child < place_.child_count; ++child) {
      receive(place_.children[child], tags()[index_of(segment)], {lane.operands[1 + child]},
              [this, &lane, segment] {
                if (--lane.missing > 0) return;
                work_then(
                    place_to_combine(),
                    [this, &lane, segment] { return add_up(lane, values_of(segment)); },
                    [this, &lane, segment] { pass_up(segment, lane.operands[0]); });
              });
    }
  }

  bool add_up(const Lane& lane, std::span<std::byte> own) {
    if (!memory::read_guarded(own, lane.operands[0])) return false;
    for (std::size_t child = 0; child < place_.child_count; ++child)
      combine(lane.operands[0], lane.operands[1 + child]);
    return !is_owner() || memory::write_guarded(own, lane.operands[0]);
  }

  void pass_up(std::size_t segment, ConstBuffer sum) {
    if (is_owner()) return load(segment + lane_count);
    send(place_.parent, place_.parent_tags[index_of(segment)], {sum},
         [this, segment] { load(segment + lane_count); });
  }

  const std::size_t bytes_per_segment_ =
      std::max<std::size_t>(1, segment_bytes / request_.combiner.element_bytes) *
      request_.combiner.element_bytes;
  std::array<Lane, lane_count> lanes_;
};

class Owner final : public TreeMember {
 public:
  Owner(Setting setting, std::vector<Rank> contributors, Rank self, Tag tag, Request request)
      : TreeMember(std::move(setting), std::move(request), self, tag),
        ranks_(std::move(contributors)),
        missing_(ranks_.size()) {
    ranks_.insert(ranks_.begin(), self);
    offers_.resize(ranks_.size(), {tags(), signature_});
    offered_.make_room(ranks_.size(), is_offered_whole() ? request_.values.size() : 0,
                       request_.combiner.element_bytes);
  }

 private:
  [[nodiscard]] std::size_t count_transfers() const override { return ranks_.size() - 1; }

  void begin() override {
    for (std::size_t index = 1; index < ranks_.size(); ++index) {
      receive(ranks_[index], TagBlock::for_offers(result_.tag),
              {bytes_of(offers_[index]), offered_[index]}, [this, index] {
                if (!agrees_with(ranks_[index], offers_[index].signature) || --missing_ > 0) return;
                is_offered_whole() ? add_up_offers_from(1) : build_tree();
              });
    }
  }

  /// Thousands of contributors take several slices.
  void add_up_offers_from(std::size_t first) {
    const std::span<std::byte> tile = request_.values;
    const std::size_t end = std::min(ranks_.size(), first + offers_in_a_slice);
    const bool is_last = end == ranks_.size();
    const auto add_up_slice = [this, tile, first, end, is_last] {
      if (first == 1 && !memory::read_guarded(tile, offered_[0])) return false;
      for (std::size_t index = first; index < end; ++index) combine(offered_[0], offered_[index]);
      return !is_last || memory::write_guarded(tile, offered_[0]);
    };
    work_then(tile.empty() || detail::is_resident(channel(), tile)
                  ? place_to_combine(ranks_.size() * tile.size())
                  : place_to_combine(),
              add_up_slice, [this, end, is_last] {
                if (!is_last) add_up_offers_from(end);
              });
  }

  /// In a chain each link carries the tile once, and each rank delays it by a segment. In a binary
  /// tree some carry it twice.
  void build_tree() {
    const std::size_t fan_in = segment_count() >= 2 * ranks_.size() ? 1 : most_children;
    places_.resize(ranks_.size());
    places_[0].parent = ranks_[0];
    std::vector<Group> subtrees{{0, ranks_.size()}};
    while (!subtrees.empty()) {
      const Group subtree = subtrees.back();
      subtrees.pop_back();
      Place& place = places_[subtree.first];
      for (const Group child : place_in_tree(subtree, subtree.first, fan_in).children) {
        place.children[place.child_count++] = ranks_[child.first];
        places_[child.first] = {offers_[subtree.first].tags, ranks_[subtree.first]};
        subtrees.push_back(child);
      }
    }
    for (std::size_t index = 1; index < ranks_.size(); ++index)
      tell(ranks_[index], offers_[index].tags[place_index], bytes_of(places_[index]).bytes(),
           [] {});
    place_ = places_[0];
    start_flow();
  }

  // The vectors and the slots have this rank first, and then the contributors.
  std::vector<Rank> ranks_;
  std::vector<Offer> offers_;
  std::vector<Place> places_;
  Slots offered_;
  std::size_t missing_;
};

class Contributor final : public TreeMember {
 public:
  Contributor(Setting setting, Rank owner, Tag tag, Request request)
      : TreeMember(std::move(setting), std::move(request), owner, tag) {}

 private:
  void begin() override {
    const Rank owner = result_.peer;
    const Tag tag = TagBlock::for_offers(result_.tag);
    if (is_offered_whole()) {
      send(owner, tag, {bytes_of(offer_).bytes(), request_.values}, [] {});
      return;
    }
    tell(owner, tag, bytes_of(offer_).bytes(), [] {});
    receive(owner, tags()[place_index], {bytes_of(place_)}, [this] { take_place(); });
  }

  void take_place() {
    // A rank that is its own parent writes the sum over its values, which were only lent.
    if (place_.child_count > most_children || place_.parent == channel().rank())
      return fail_for_nonsense_from(result_.peer);
    start_flow();
  }

  Offer offer_{tags(), signature_};
};

}  // namespace

void start_tile_sum(Setting setting, std::vector<Rank> contributors, Tag tag, Request request) {
  const Rank self = setting.channel.rank();
  setting.opening_tag = TagBlock::for_offers(tag);
  std::make_shared<Owner>(std::move(setting), std::move(contributors), self, tag,
                          std::move(request))
      ->start();
}

void start_contribution(Setting setting, Rank owner, Tag tag, Request request) {
  std::make_shared<Contributor>(std::move(setting), owner, tag, std::move(request))->start();
}

}  // namespace landfall::collectives
