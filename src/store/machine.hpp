#pragma once

#include "store/directory.hpp"
#include "store/gets.hpp"

namespace landfall::store {

/// The logic of one rank's store on one channel, without threads or sockets. It hands each message
/// and each loss to the part that it concerns.
class Machine {
 public:
  Machine(Host& host, Identity self);

  void handle_message(Rank source, std::span<const std::byte> parcel);
  /// The channel has ended. It must be called before the machine is destroyed.
  void handle_end(const Error& error);
  /// Why the channel has ended. Once that is set, nothing more may be published or started.
  [[nodiscard]] const Error& end() const { return end_; }

  /// For the program's `Store`, of which a channel may have one after another.
  void open(const StoreOptions& options, std::shared_ptr<BlockPool> pool);
  void close(const Error& error);

  /// Whether a new machine could take its place, since it holds nothing and owes nobody.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] StoreSnapshot snapshot() const;

  Peers& peers() { return peers_; }
  Uploads& uploads() { return uploads_; }
  Downloads& downloads() { return downloads_; }
  Directory& directory() { return directory_; }
  Gets& gets() { return gets_; }
  [[nodiscard]] const Gets& gets() const { return gets_; }

 private:
  void handle(Rank source, const Control& control, std::span<const std::byte> payload);

  Host& host_;
  Peers peers_;
  Uploads uploads_;
  Downloads downloads_;
  Directory directory_;
  Gets gets_;
  Error end_;
};

}  // namespace landfall::store
