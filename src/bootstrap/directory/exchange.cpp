#include <vector>

#include "bootstrap/directory/directory.hpp"
#include "bootstrap/failure.hpp"
#include "bootstrap/secret.hpp"

namespace landfall::bootstrap {
namespace {

/// Each rank contributes a line of random text and then its endpoints. The secret is derived from
/// rank 0's contribution.
class ExchangeDirectory final : public Directory {
 public:
  explicit ExchangeDirectory(const Options& options)
      : Directory(options),
        exchange_(options.exchange),
        secret_file_(options.secret_file),
        size_(options.size) {}

  void publish(Rank rank, const Endpoints& endpoints) override {
    const std::string mine = make_secret_text() + '\n' + format_endpoints(endpoints);
    contributions_ = exchange_(mine);
    if (contributions_.size() != size_) {
      refuse("Options::exchange returned {} items for {} ranks", contributions_.size(), size_);
    }
    if (contributions_[rank] != mine) {
      refuse("Options::exchange must return each rank's bytes unchanged and in rank order");
    }
  }

  Listing look_up(Rank rank) override {
    const std::string_view contribution = contributions_[rank];
    return parse_endpoints(contribution.substr(contribution.find('\n') + 1));
  }

  [[nodiscard]] Rank size() const override { return size_; }

 private:
  [[nodiscard]] wire::Secret key() const override {
    if (!secret_file_.empty()) return read_secret_file(secret_file_);
    return secret_from_text(contributions_.front());
  }

  [[nodiscard]] std::string identity() const override { return contributions_.front(); }

  Exchange exchange_;
  std::string secret_file_;
  Rank size_;
  std::vector<std::string> contributions_;
};

}  // namespace

std::unique_ptr<Directory> open_exchange(const Options& options) {
  return std::make_unique<ExchangeDirectory>(options);
}

}  // namespace landfall::bootstrap
