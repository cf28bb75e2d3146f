#include "collectives/multicast.hpp"

#include <fmt/format.h>

#include <map>

#include "store/service.hpp"

namespace landfall::collectives {
namespace {

using store::Machine;
using store::Service;

/// An index into the `TagBlock` of whoever receives.
constexpr std::uint64_t control_index = guard_index + 1;

struct Ready {
  TagBlock tags;
  std::uint64_t buffer_bytes = 0;
  std::uint64_t least_bytes = 0;
};

struct Start {
  TagBlock root_tags;
  std::uint64_t tile_bytes = 0;
  store::Edition edition;
};

bool is_relayed(std::uint64_t tile_bytes) { return tile_bytes > store::max_inline_bytes; }

/// What the root and the receivers have in common: lending the tile to the channel's relays.
/// A failure revokes the channel, which makes the relays let go of it.
class Participant : public Operation {
 protected:
  using Operation::Operation;

  /// Fails the operation if it returns false.
  bool find_relays() {
    try {
      service_ = Service::of(channel());
    } catch (const Exception& error) {
      fail(error.code(), channel().rank(), error.what());
    }
    return service_ && may_post();
  }

  /// For the relays to call. It makes `next` a step, and the operation does not end before that.
  Function<void(const Error&)> from_relays(auto next) {
    return [service = service_, name = name(), peer = result_.peer,
            step = then(std::move(next))](const Error& error) mutable {
      step({.error = error ? store::restated_for(name, error) : Error(), .peer = peer});
    };
  }

  /// The operation does not end while any copy of this exists.
  std::shared_ptr<const void> lend() {
    return service_->on_release([returned = from_relays([] {})]() mutable { returned({}); },
                                nullptr);
  }

  /// It must happen even if all the others have left.
  void take_back(Function<void(Machine&)> step) { service_->post(std::move(step)); }

  std::shared_ptr<Service> service_;
};

class Root final : public Participant {
 public:
  Root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
       std::span<const std::byte> tile)
      : Participant(std::move(setting)),
        tile_(tile),
        start_{.root_tags = tags(), .tile_bytes = tile.size(), .edition = {}},
        receivers_missing_(receivers.size()) {
    result_.size = tile.size();
    result_.peer = channel().rank();
    result_.tag = tag;
    for (const Rank rank : receivers) receivers_[rank] = {};
  }

 private:
  [[nodiscard]] std::size_t count_transfers() const override { return receivers_.size(); }

  void begin() override {
    if (is_relayed(tile_.size()) && !receivers_.empty()) {
      if (!find_relays()) return;
      start_.edition = {service_->next_number(), channel().rank(),
                        detail::generation_of(channel())};
      service_->post(
          [version = start_.edition.version, tile = Pinned(tile_, lend())](Machine& machine) {
            if (!machine.end()) machine.uploads().offer(version, tile);
          });
    }
    for (auto& [rank, ready] : receivers_)
      receive(rank, result_.tag, {bytes_of(ready)}, [this, rank = rank] { admit(rank); });
  }

  void admit(Rank rank) {
    const Ready& ready = receivers_[rank];
    if (ready.buffer_bytes < tile_.size()) {
      return fail(ErrorCode::too_large, rank,
                  fmt::format("the tile has {} bytes, but rank {} has room for {}", tile_.size(),
                              rank, ready.buffer_bytes));
    }
    if (tile_.size() < ready.least_bytes) {
      return fail(ErrorCode::invalid_argument, rank,
                  fmt::format("the tile has {} bytes, but rank {} needs exactly {}", tile_.size(),
                              rank, ready.least_bytes));
    }
    if (!is_relayed(tile_.size())) {
      send(rank, ready.tags[control_index], {bytes_of(start_).bytes(), tile_}, [] {});
      return;
    }
    tell(rank, ready.tags[control_index], bytes_of(start_).bytes(), [] {});
    receive(rank, tags()[control_index], {}, [this] {
      if (--receivers_missing_ > 0) return;
      take_back([version = start_.edition.version](Machine& machine) {
        machine.uploads().withdraw(version);
      });
    });
  }

  std::span<const std::byte> tile_;
  Start start_;
  std::map<Rank, Ready> receivers_;
  std::size_t receivers_missing_;
};

class Receiver final : public Participant {
 public:
  Receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer, bool exact_size)
      : Participant(std::move(setting)),
        root_(root),
        buffer_(buffer),
        ready_{tags(), buffer.size(), exact_size ? buffer.size() : 0} {
    result_.peer = root;
    result_.tag = tag;
  }

 private:
  [[nodiscard]] bool is_awaited_by_all() const override { return false; }

  void begin() override {
    // That may start a thread, which is no work for a later step.
    if (is_relayed(buffer_.size()) && !find_relays()) return;
    tell(root_, result_.tag, bytes_of(ready_).bytes(), [] {});
    receive(root_, tags()[control_index], {bytes_of(start_), buffer_}, [this] { fetch_tile(); });
  }

  void fetch_tile() {
    if (start_.tile_bytes > buffer_.size() ||
        (is_relayed(start_.tile_bytes) && start_.edition.owner != root_)) {
      return fail_for_nonsense_from(root_);
    }
    result_.size = start_.tile_bytes;
    if (!is_relayed(start_.tile_bytes) || !may_post()) return;
    store::Downloads::Request request{.edition = start_.edition,
                                      .buffer = buffer_.first(start_.tile_bytes),
                                      .memory = lend(),
                                      .priority = options().priority,
                                      .done = from_relays([this] { report_to_root(); })};
    service_->post([request = std::move(request)](Machine& machine) mutable {
      if (machine.end()) return request.done(machine.end());
      machine.downloads().start(std::move(request));
    });
  }

  /// During this round trip, it still feeds the ranks that the root had already sent to it.
  void report_to_root() {
    tell(root_, start_.root_tags[control_index], {}, [this] {
      take_back(
          [edition = start_.edition](Machine& machine) { machine.downloads().drop(edition); });
    });
  }

  Rank root_;
  std::span<std::byte> buffer_;
  Ready ready_;
  Start start_;
};

}  // namespace

void start_multicast_root(Setting setting, const std::vector<Rank>& receivers, Tag tag,
                          std::span<const std::byte> tile) {
  setting.opening_tag = tag;
  std::make_shared<Root>(std::move(setting), receivers, tag, tile)->start();
}

void start_multicast_receiver(Setting setting, Rank root, Tag tag, std::span<std::byte> buffer,
                              bool exact_size) {
  std::make_shared<Receiver>(std::move(setting), root, tag, buffer, exact_size)->start();
}

}  // namespace landfall::collectives
