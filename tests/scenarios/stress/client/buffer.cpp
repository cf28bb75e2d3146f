#include "stress/client/buffer.hpp"

#include <linux/userfaultfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <map>

namespace landfall::scenario::stress {
namespace {

constexpr u64 page_size = 4096;

u64* pattern;
std::multimap<u64, char*> spare_by_size;
std::vector<Buffer> discarded;

char* map(u64 size, int file = -1) {
  const int flags = file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE : MAP_SHARED;
  return static_cast<char*>(::mmap(nullptr, size, PROT_READ | PROT_WRITE, flags, file, 0));
}

char* map_new_file(u64 size) {
  const int file = ::open(".", O_TMPFILE | O_RDWR, 0600);
  if (::ftruncate(file, size) != 0) give_up("cannot make a file");
  char* const data = map(size, file);
  ::close(file);
  return data;
}

void stall(const char* data, u64 size, double seconds) {
  const int faults = ::syscall(SYS_userfaultfd, O_CLOEXEC);
  uffdio_api api{UFFD_API, 0, 0};
  uffdio_register range{
      {u64(data), (size + page_size - 1) & -page_size}, UFFDIO_REGISTER_MODE_MISSING, 0};
  if (::ioctl(faults, UFFDIO_API, &api) != 0 || ::ioctl(faults, UFFDIO_REGISTER, &range) != 0) {
    give_up("there is no userfaultfd");
  }
  std::thread([=] {
    if (uffd_msg fault{}; ::read(faults, &fault, sizeof fault) > 0) log_line("stall");
    sleep_for(seconds);
    ::close(faults);
  }).detach();
}

}  // namespace

void make_pattern() {
  const u64 incarnation = setting("INCARNATION", 1);
  const u64 words = most_records + u64(setting("LARGEST", 4 * mib)) / 8 + 2;
  pattern = reinterpret_cast<u64*>(map(words * 8));
  for (u64 index = 0; index < words; ++index) pattern[index] = pattern_word(incarnation, index);
}

Buffer::Buffer(Record& record, std::string_view mode)
    : record_(&record),
      size_(record.size),
      is_plain_(mode == "plain"),
      is_mapped_(!is_plain_ || (record.kind == Kind::receive && size_ > 64 * kib)),
      is_watched_(is_mapped_ && (is_plain_ || mode == "own")) {
  char* const payload = reinterpret_cast<char*>(pattern + (&record - records));
  const bool sends = record.kind == Kind::send;
  if (!is_mapped_) {
    data_ = sends ? payload : new char[size_ + 1];
  } else if (mode == "file") {
    data_ = map_new_file(size_);
  } else if (is_plain_ && spare_by_size.contains(size_)) {
    data_ = spare_by_size.extract(size_).mapped();
  } else {
    data_ = map(size_ + 1);
    if (sends) std::memcpy(data_, payload, size_);
  }

  if (mode.starts_with("stall")) stall(data_, size_, std::stod(std::string(mode.substr(5))));
  if (mode == "unmapped") ::mprotect(data_ + (size_ / 2 & -page_size), size_ / 2, PROT_NONE);
  if (mode == "scribbled") {
    std::thread([data = data_, size = size_] {
      for (int value = 0; value < 20; ++value) std::memset(data, value, size);
    }).detach();
  }
}

void Buffer::take_back(bool ok) {
  if (ok && record_->kind == Kind::receive) is_watched_ = false;
  if (is_watched_) ::madvise(data_, size_, MADV_DONTNEED);
}

void Buffer::release() const {
  if (is_watched_ && discarded.size() < 2000) discarded.push_back(*this);
  if (is_watched_ || record_->kind == Kind::send) return;
  if (!is_mapped_) {
    delete[] data_;
  } else if (is_plain_ && spare_by_size.size() < 64) {
    spare_by_size.emplace(size_, data_);
  } else {
    ::munmap(data_, size_);
  }
}

void Buffer::audit() {
  for (const Buffer& buffer : discarded) {
    std::vector<u8> pages((buffer.size_ + page_size - 1) / page_size);
    ::mincore(buffer.data_, buffer.size_, pages.data());
    buffer.record_->was_touched_later =
        std::ranges::any_of(pages, [](u8 page) { return (page & 1) != 0; });
  }
}

}  // namespace landfall::scenario::stress
