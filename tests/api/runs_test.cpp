// Lists of many short pieces, which are packed.

#include <sys/mman.h>

#include <cstring>

#include "tests/support/nodes.hpp"
#include "tests/support/transfer.hpp"

namespace landfall::test {
namespace {

constexpr Tag face = 5;

/// Where a face's pieces lie in its grid.
struct Layout {
  std::size_t count;
  std::size_t length;
  std::size_t stride;
  bool is_reversed = false;
  bool is_ragged = false;

  [[nodiscard]] std::size_t grid_bytes() const { return count * stride; }

  template <typename Buffer>
  [[nodiscard]] std::vector<Buffer> pieces_in(std::span<std::byte> grid) const {
    std::vector<Buffer> pieces;
    for (std::size_t i = 0; i < count; ++i) {
      const std::size_t row = is_reversed ? count - 1 - i : i;
      pieces.emplace_back(grid.subspan(row * stride, is_ragged ? i * 7 % (length + 1) : length));
    }
    return pieces;
  }
};

Bytes packed(const std::vector<ConstBuffer>& pieces) {
  Bytes bytes;
  for (const ConstBuffer& piece : pieces)
    bytes.insert(bytes.end(), piece.bytes().begin(), piece.bytes().end());
  return bytes;
}

/// A grid of zeros that has as much of `message` as fits in its face.
Bytes grid_with(const Layout& layout, std::span<const std::byte> message) {
  Bytes grid(layout.grid_bytes());
  for (const MutableBuffer& piece : layout.pieces_in<MutableBuffer>(grid)) {
    const std::size_t size = std::min(piece.bytes().size(), message.size());
    std::copy_n(message.data(), size, piece.bytes().data());
    message = message.subspan(size);
  }
  return grid;
}

class Faces : public testing::Test {
 protected:
  Transfer gather(const Layout& layout, std::span<std::byte> grid) {
    return {{}, [&](Bytes&, Callback done) {
              return nodes_[0].send_gather(1, face, layout.pieces_in<ConstBuffer>(grid),
                                           std::move(done));
            }};
  }
  Transfer scatter(const Layout& layout, std::span<std::byte> grid) {
    return {{}, [&](Bytes&, Callback done) {
              return nodes_[1].receive_scatter(0, face, layout.pieces_in<MutableBuffer>(grid),
                                               std::move(done));
            }};
  }

  Nodes nodes_{2};
};

TEST_F(Faces, ArriveWhateverTheirLayout) {
  for (const Layout& layout :
       {Layout{64, 4, 12}, Layout{2000, 16, 288}, Layout{16'385, 16, 40},
        Layout{140'000, 8, 64, true}, Layout{20'000, 32, 32}, Layout{30'000, 21, 50, false, true},
        Layout{70, 2500, 2600}, Layout{16'400, 2100, 2104}, Layout{300'000, 15, 16}}) {
    SCOPED_TRACE(layout.count);
    Bytes from = pattern(layout.grid_bytes());
    Bytes to(layout.grid_bytes());
    const Transfer received = scatter(layout, to);
    EXPECT_THAT(gather(layout, from).wait(), Succeeded());
    EXPECT_THAT(received.wait(), Succeeded());
    EXPECT_TRUE(to == grid_with(layout, packed(layout.pieces_in<ConstBuffer>(from))));
  }
}

TEST_F(Faces, BeyondTheRoomForPackingMoveInPlace) {
  const Layout layout{10'000, 300, 320, true};
  Bytes from = pattern(layout.grid_bytes());
  std::vector<Transfer> sent;
  sent.reserve(16);
  for (int n = 0; n < 16; ++n) sent.push_back(gather(layout, from));
  const Bytes expected = grid_with(layout, packed(layout.pieces_in<ConstBuffer>(from)));
  for (const Transfer& each : sent) {
    Bytes to(layout.grid_bytes());
    EXPECT_THAT(scatter(layout, to).wait(), Succeeded());
    EXPECT_THAT(each.wait(), Succeeded());
    EXPECT_TRUE(to == expected);
  }
}

TEST_F(Faces, TakeAShorterMessageThatCameEarlyAndRefuseALongerOne) {
  const Layout layout{20'000, 16, 48};
  for (const std::size_t size : {0, 5, 160, 100'001, 200'003, 320'000, 320'001}) {
    SCOPED_TRACE(size);
    const Transfer sent = send(nodes_[0], 1, face, pattern(size));
    EXPECT_TRUE(eventually([&] { return inspect(nodes_[1]).early_bytes > 0; }));
    Bytes to(layout.grid_bytes());
    const bool fits = size <= layout.count * layout.length;
    EXPECT_EQ(scatter(layout, to).wait().error.code, fits ? ErrorCode::ok : ErrorCode::too_large);
    EXPECT_EQ(sent.wait().ok(), fits);
    EXPECT_TRUE(to == grid_with(layout, pattern(fits ? size : 0)));
  }
}

TEST_F(Faces, WithABadPageFailBothEnds) {
  constexpr std::size_t page_bytes = 64 * kib;  // A whole number of pages on any machine.
  const Layout layout{65'536, 16, 288};
  const std::size_t size = layout.grid_bytes();
  const std::span bad(static_cast<std::byte*>(mmap(nullptr, size, PROT_READ | PROT_WRITE,
                                                   MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)),
                      size);
  std::memset(bad.data(), 1, size);
  Bytes good(size);
  const auto expect_failure = [&](std::span<std::byte> from, std::span<std::byte> to) {
    const Transfer received = scatter(layout, to);
    EXPECT_THAT(gather(layout, from).wait(), FailedWith(ErrorCode::invalid_argument));
    EXPECT_THAT(received.wait(), FailedWith(ErrorCode::invalid_argument));
  };
  for (const auto part : {bad.subspan(100 * page_bytes, page_bytes), bad}) {
    ASSERT_EQ(mprotect(part.data(), part.size(), PROT_READ), 0);
    expect_failure(good, bad);
    ASSERT_EQ(mprotect(part.data(), part.size(), PROT_NONE), 0);
    expect_failure(bad, good);
  }
  munmap(bad.data(), size);
}

}  // namespace
}  // namespace landfall::test
