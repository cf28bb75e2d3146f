#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

namespace tomography {

/// Puts files into a folder, until a later writer takes it over. A rank that was stopped and
/// replaced may wake in the middle of a write, and no check that it makes itself can be in time. So
/// each writer has a folder of its own for drafts, and its successor removes that.
class Writer {
 public:
  explicit Writer(std::filesystem::path folder);
  Writer(const Writer&) = delete;
  Writer& operator=(const Writer&) = delete;
  ~Writer();

  /// Stops every earlier writer for good. `prove_current` must throw if this one has a successor.
  void take_over(const std::function<void()>& prove_current) const;

  /// After a crash or a power cut at any moment, the file has either its old contents or the new.
  void write(const std::string& name, std::string_view contents) const;

 private:
  std::filesystem::path folder_;
  std::filesystem::path drafts_;
};

}  // namespace tomography
