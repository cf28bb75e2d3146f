#include "store/machine.hpp"

#include <fmt/format.h>

#include "wire/layout.hpp"

namespace landfall::store {

Machine::Machine(Host& host, Identity self)
    : host_(host),
      peers_(host, self,
             [this](Rank rank, const Error& error) {
               gets_.handle_loss(rank, error);
               downloads_.handle_loss(rank, error);
               uploads_.handle_loss(rank);
             }),
      uploads_(host, peers_),
      downloads_(host, peers_),
      directory_(peers_, uploads_),
      gets_(host, peers_, uploads_, downloads_) {}

void Machine::handle_message(Rank source, std::span<const std::byte> parcel) {
  while (parcel.size() >= sizeof(Header)) {
    const auto header = wire::load<Header>(parcel);
    const std::optional<Control> control = decode(header);
    parcel = parcel.subspan(sizeof header);
    if (!control || header.payload_bytes > parcel.size()) break;
    handle(source, *control, parcel.first(header.payload_bytes));
    parcel = parcel.subspan(header.payload_bytes);
    if (parcel.empty()) return;
  }
  host_.revoke(fmt::format("rank {} sent a message that the store cannot read", source));
}

void Machine::handle(Rank source, const Control& control, std::span<const std::byte> payload) {
  const auto pass_on = [&](const auto& each) {
    if constexpr (requires { directory_.handle(source, each); }) {
      directory_.handle(source, each);
    } else if constexpr (requires { peers_.handle(source, each); }) {
      peers_.handle(source, each);
    } else if constexpr (requires { uploads_.handle(source, each); }) {
      uploads_.handle(source, each);
    } else if constexpr (requires { downloads_.handle(source, each); }) {
      downloads_.handle(source, each);
    } else if constexpr (requires { gets_.handle(source, each); }) {
      gets_.handle(source, each);
    } else {
      gets_.handle(source, each, payload);
    }
  };
  std::visit(pass_on, control);
}

void Machine::handle_end(const Error& error) {
  end_ = error;
  gets_.handle_end(error);
  close(error);
  peers_.drop_waiting();
  uploads_.clear();
  downloads_.clear(error);
}

void Machine::open(const StoreOptions& options, std::shared_ptr<BlockPool> pool) {
  gets_.set_limits(options, std::move(pool));
  directory_.set_limit(options.waiting_gets);
}

void Machine::close(const Error& error) {
  gets_.doom_all(error);
  gets_.set_limits({.cache_bytes = 0}, nullptr);
  directory_.withdraw_all();
}

bool Machine::is_idle() const {
  return peers_.is_idle() && uploads_.is_idle() && downloads_.is_idle() && directory_.is_idle() &&
         gets_.is_idle();
}

StoreSnapshot Machine::snapshot() const {
  StoreSnapshot snapshot;
  directory_.add_to(snapshot);
  gets_.add_to(snapshot);
  downloads_.add_to(snapshot);
  return snapshot;
}

}  // namespace landfall::store
